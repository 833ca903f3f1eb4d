package org.crosswalk.tools.desugar;

import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Optional;

/** A record's {@code equals} or {@code hashCode}. The hash is that of {@link java.lang.runtime.ObjectMethods}, so no map changes its order. */
record PlainRecordMethod(ClassDesc owner, boolean isHash, MethodTypeDesc type, List<DirectMethodHandleDesc> fields) {
    private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

    /** Empty for {@code toString}. */
    static Optional<PlainRecordMethod> of(ClassDesc owner, InvokeDynamicInstruction call) {
        if (call.name().equalsString("toString")) {
            return Optional.empty();
        }
        // The record's class and the names of its fields come first.
        List<DirectMethodHandleDesc> fields = call.bootstrapArgs().stream()
                .skip(2)
                .map(DirectMethodHandleDesc.class::cast)
                .toList();
        return Optional.of(
                new PlainRecordMethod(owner, call.name().equalsString("hashCode"), call.typeSymbol(), fields));
    }

    void addTo(ClassBuilder out) {
        out.withMethodBody(Desugarer.ENTRY, type, ACC_STATIC, isHash ? this::hash : this::compare);
    }

    private void hash(CodeBuilder code) {
        code.iconst_0();
        for (DirectMethodHandleDesc field : fields) {
            ClassDesc kind = field.invocationType().returnType();
            code.bipush(31).imul().aload(0).getfield(owner, field.methodName(), kind);
            if (kind.isPrimitive()) {
                code.invokestatic(Conversions.boxOf(kind), "hashCode", MethodTypeDesc.of(CD_int, kind));
            } else {
                code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
            }
            code.iadd();
        }
        code.ireturn();
    }

    private void compare(CodeBuilder code) {
        Label differs = code.newLabel();
        code.aload(0).aload(1).ifThen(Opcode.IF_ACMPEQ, then -> then.iconst_1().ireturn());
        code.aload(1).instanceOf(owner).ifeq(differs);
        for (DirectMethodHandleDesc field : fields) {
            ClassDesc kind = field.invocationType().returnType();
            code.aload(0).getfield(owner, field.methodName(), kind);
            code.aload(1).checkcast(owner).getfield(owner, field.methodName(), kind);
            if (kind.isPrimitive()) {
                code.invokestatic(Conversions.boxOf(kind), "compare", MethodTypeDesc.of(CD_int, kind, kind))
                        .ifne(differs);
            } else {
                code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                        .ifeq(differs);
            }
        }
        code.iconst_1().ireturn().labelBinding(differs).iconst_0().ireturn();
    }
}
