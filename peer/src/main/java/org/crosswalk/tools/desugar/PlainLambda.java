package org.crosswalk.tools.desugar;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The class that {@link java.lang.invoke.LambdaMetafactory} would make at run time for a lambda or a method reference. */
final class PlainLambda {
    private static final String INSTANCE = "INSTANCE";

    private final ClassDesc self;
    private final String method;
    private final MethodTypeDesc factory;
    private final MethodTypeDesc constructor;
    private final List<ClassDesc> captured;

    /** The interface's method, as it is declared and with its type arguments filled in. */
    private final MethodTypeDesc erased;

    private final MethodTypeDesc exact;
    private final DirectMethodHandleDesc target;

    PlainLambda(ClassDesc self, InvokeDynamicInstruction call) {
        this.self = self;
        method = call.name().stringValue();
        factory = call.typeSymbol();
        constructor = factory.changeReturnType(CD_void);
        captured = factory.parameterList();
        erased = (MethodTypeDesc) call.bootstrapArgs().get(0);
        target = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
        exact = (MethodTypeDesc) call.bootstrapArgs().get(2);
    }

    void addTo(ClassBuilder out) {
        out.withInterfaceSymbols(factory.returnType());
        for (int i = 0; i < captured.size(); i++) {
            out.withField(field(i), captured.get(i), ACC_PRIVATE | ACC_FINAL);
        }
        out.withMethodBody(INIT_NAME, constructor, ACC_PRIVATE, this::keepCaptured);
        out.withMethodBody(method, erased, ACC_PUBLIC, this::forward);
        if (captured.isEmpty()) {
            out.withField(INSTANCE, self, ACC_PRIVATE | ACC_STATIC | ACC_FINAL);
            out.withMethodBody(
                    CLASS_INIT_NAME,
                    MTD_void,
                    ACC_STATIC,
                    code -> create(code).putstatic(self, INSTANCE, self).return_());
            out.withMethodBody(
                    Desugarer.ENTRY,
                    factory,
                    ACC_STATIC,
                    code -> code.getstatic(self, INSTANCE, self).areturn());
        } else {
            out.withMethodBody(
                    Desugarer.ENTRY, factory, ACC_STATIC, code -> create(code).areturn());
        }
    }

    private static String field(int place) {
        return "captured" + place;
    }

    private void keepCaptured(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int i = 0; i < captured.size(); i++) {
            code.aload(0).loadLocal(TypeKind.from(captured.get(i)), code.parameterSlot(i));
            code.putfield(self, field(i), captured.get(i));
        }
        code.return_();
    }

    private CodeBuilder create(CodeBuilder code) {
        code.new_(self).dup();
        for (int i = 0; i < captured.size(); i++) {
            code.loadLocal(TypeKind.from(captured.get(i)), code.parameterSlot(i));
        }
        return code.invokespecial(self, INIT_NAME, constructor);
    }

    private void forward(CodeBuilder code) {
        MethodTypeDesc wanted = target.invocationType();
        if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
            code.new_(target.owner()).dup();
        }
        for (int i = 0; i < captured.size(); i++) {
            code.aload(0).getfield(self, field(i), captured.get(i));
        }
        for (int i = 0; i < erased.parameterCount(); i++) {
            ClassDesc given = exact.parameterType(i);
            ClassDesc taken = wanted.parameterType(captured.size() + i);
            code.loadLocal(TypeKind.from(erased.parameterType(i)), code.parameterSlot(i));
            Conversions.convert(code, erased.parameterType(i), given);
            if (given.isPrimitive() || taken.isPrimitive()) {
                Conversions.convert(code, given, taken);
            }
        }
        MethodTypeDesc declared = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
        code.invoke(opcode(), target.owner(), target.methodName(), declared, target.isOwnerInterface());
        if (!erased.returnType().equals(CD_void)) {
            ClassDesc result = wanted.returnType();
            Conversions.convert(code, result, (result.isPrimitive() ? exact : erased).returnType());
        }
        code.return_(TypeKind.from(erased.returnType()));
    }

    private Opcode opcode() {
        return switch (target.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
            case VIRTUAL -> Opcode.INVOKEVIRTUAL;
            case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
            default -> throw new IllegalArgumentException(self.displayName() + " cannot call " + target);
        };
    }
}
