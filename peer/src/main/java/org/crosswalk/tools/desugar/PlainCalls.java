package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.util.stream.Collectors.toMap;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.plain.ListCalls;
import org.crosswalk.model.plain.ShortStream;
import org.crosswalk.model.value.Value;

/** Has {@link ListCalls} and {@link ShortStream} make the lists and streams, and copies arrays of objects without a call into the JVM. */
final class PlainCalls implements CodeTransform {
    private static final Set<String> OWNERS = Set.of(
            "java/util/Arrays", "java/util/Collection", "java/util/List", "java/util/Set", "java/util/stream/Stream");

    /** The class of each public static method there, by its name and descriptor. Its first parameter is the receiver, if the JDK's has one. */
    private static final Map<String, ClassDesc> STAND_INS = Stream.of(ListCalls.class, ShortStream.class)
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .filter(method -> Modifier.isStatic(method.getModifiers()) && Modifier.isPublic(method.getModifiers()))
            .collect(toMap(
                    PlainCalls::signature,
                    method -> ClassDesc.of(method.getDeclaringClass().getName())));

    private static final ClassDesc LISTS = ClassDesc.of(ListCalls.class.getName());
    private static final ClassDesc VALUE = ClassDesc.of(Value.class.getName());
    private static final ClassDesc OBJECTS = CD_Object.arrayType();
    private static final MethodTypeDesc COPY_OF = MethodTypeDesc.of(OBJECTS, OBJECTS, CD_int);

    private final List<CodeElement> elements;
    private int copied;

    PlainCalls(CodeModel method) {
        elements = method.elementList();
    }

    private static String signature(Method method) {
        return method.getName()
                + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        copied++;
        if (!(element instanceof InvokeInstruction call) || call.opcode() == Opcode.INVOKESPECIAL) {
            code.with(element);
            return;
        }
        ClassDesc owner = call.owner().asSymbol();
        String name = call.name().stringValue();
        MethodTypeDesc type = call.opcode() == Opcode.INVOKESTATIC
                ? call.typeSymbol()
                : call.typeSymbol().insertParameterTypes(0, owner);
        boolean isOfTheJdk = OWNERS.contains(call.owner().asInternalName());
        if (isOfTheJdk && STAND_INS.get(name + type.descriptorString()) instanceof ClassDesc standIn) {
            code.invokestatic(standIn, name, type);
        } else if (owner.equals(VALUE) && name.equals("isReal") && call.opcode() == Opcode.INVOKEINTERFACE) {
            code.invokestatic(VALUE, "isRealValue", type, true);
        } else if (name.equals("clone")
                && owner.isArray()
                && !owner.componentType().isPrimitive()) {
            copyTo(owner, code.dup().arraylength());
        } else if (isOfTheJdk
                && name.equals("copyOf")
                && type.equals(COPY_OF)
                && elements.get(copied) instanceof TypeCheckInstruction cast
                && cast.opcode() == Opcode.CHECKCAST) {
            copyTo(cast.type().asSymbol(), code);
        } else {
            code.with(element);
        }
    }

    /** The stack has an array, and the length of its copy. */
    private static void copyTo(ClassDesc array, CodeBuilder code) {
        code.anewarray(array.componentType()).invokestatic(LISTS, "copy", MethodTypeDesc.of(OBJECTS, OBJECTS, OBJECTS));
    }
}
