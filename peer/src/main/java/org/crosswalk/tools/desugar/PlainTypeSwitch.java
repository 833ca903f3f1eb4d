package org.crosswalk.tools.desugar;

import static java.lang.classfile.ClassFile.ACC_STATIC;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Optional;

/** What {@link java.lang.runtime.SwitchBootstraps#typeSwitch} does: finds the first case, from a given one on, that has a value's type. */
record PlainTypeSwitch(MethodTypeDesc type, List<ClassDesc> cases) {
    /** Empty if a case is a constant. */
    static Optional<PlainTypeSwitch> of(InvokeDynamicInstruction call) {
        if (!call.bootstrapArgs().stream().allMatch(ClassDesc.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(new PlainTypeSwitch(
                call.typeSymbol(),
                call.bootstrapArgs().stream().map(ClassDesc.class::cast).toList()));
    }

    void addTo(ClassBuilder out) {
        out.withMethodBody(Desugarer.ENTRY, type, ACC_STATIC, this::search);
    }

    private void search(CodeBuilder code) {
        code.aload(0).ifThen(Opcode.IFNULL, then -> then.iconst_m1().ireturn());
        for (int i = 0; i < cases.size(); i++) {
            Label next = code.newLabel();
            code.aload(0).instanceOf(cases.get(i)).ifeq(next);
            code.iload(1).loadConstant(i).if_icmpgt(next);
            code.loadConstant(i).ireturn().labelBinding(next);
        }
        code.loadConstant(cases.size()).ireturn();
    }
}
