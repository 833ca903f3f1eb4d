package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.plain.ListCalls;

/** Has {@link ListCalls} make and read lists, and copies arrays without a call into the JVM. */
final class PlainCalls implements CodeTransform {
    private static final ClassDesc CALLS = ClassDesc.of(ListCalls.class.getName());
    private static final Set<String> OWNERS = Set.of("java/util/List", "java/util/stream/Stream");
    private static final MethodTypeDesc COPY =
            MethodTypeDesc.of(CD_Object.arrayType(), CD_Object.arrayType(), CD_Object.arrayType());

    /** Their names and descriptors. The receiver of the call that one stands for is its first parameter. */
    private static final Set<String> STAND_INS = Arrays.stream(ListCalls.class.getDeclaredMethods())
            .filter(method -> Modifier.isStatic(method.getModifiers()) && Modifier.isPublic(method.getModifiers()))
            .map(method -> method.getName()
                    + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                            .descriptorString())
            .collect(Collectors.toSet());

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        if (!(element instanceof InvokeInstruction call)) {
            code.with(element);
            return;
        }
        ClassDesc owner = call.owner().asSymbol();
        String name = call.name().stringValue();
        MethodTypeDesc type = call.opcode() == Opcode.INVOKEINTERFACE
                ? call.typeSymbol().insertParameterTypes(0, owner)
                : call.typeSymbol();
        if (OWNERS.contains(call.owner().asInternalName()) && STAND_INS.contains(name + type.descriptorString())) {
            code.invokestatic(CALLS, name, type);
        } else if (name.equals("clone")
                && owner.isArray()
                && !owner.componentType().isPrimitive()) {
            code.dup().arraylength().anewarray(owner.componentType()).invokestatic(CALLS, "copy", COPY);
        } else {
            code.with(element);
        }
    }
}
