package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import org.crosswalk.model.plain.PlainList;

/**
 * Has a method make a {@link PlainList} for each {@code new ArrayList}, unless it needs that class for anything else. No code may cast such a list back
 * to {@code ArrayList}.
 */
final class GrowingLists implements CodeTransform {
    private static final ClassDesc GROWING = ClassDesc.of(ArrayList.class.getName());
    private static final ClassDesc PLAIN = ClassDesc.of(PlainList.class.getName());

    private final boolean isFree;

    GrowingLists(CodeModel method) {
        isFree = !method.parent().orElseThrow().methodTypeSymbol().returnType().equals(GROWING)
                && method.elementStream().noneMatch(GrowingLists::needsTheClass);
    }

    private static boolean needsTheClass(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                (call.owner().asSymbol().equals(GROWING) && !isConstructor(call))
                        || call.typeSymbol().parameterList().contains(GROWING);
            case FieldInstruction field -> field.typeSymbol().equals(GROWING);
            case TypeCheckInstruction cast -> cast.type().asSymbol().equals(GROWING);
            default -> false;
        };
    }

    private static boolean isConstructor(InvokeInstruction call) {
        return call.owner().asSymbol().equals(GROWING) && call.name().equalsString(INIT_NAME);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        switch (element) {
            case NewObjectInstruction made
            when isFree && made.className().asSymbol().equals(GROWING) -> code.new_(PLAIN);
            case InvokeInstruction call
            when isFree && isConstructor(call) -> code.invokespecial(PLAIN, INIT_NAME, call.typeSymbol());
            default -> code.with(element);
        }
    }
}
