package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.CD_Collection;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.plain.ShortStream;
import org.jspecify.annotations.Nullable;

/** Puts a {@link ShortStream} in the place of each stream that one expression begins and ends, with no steps but those which that has. */
final class ShortStreams implements CodeTransform {
    private static final ClassDesc STREAM = ClassDesc.of(Stream.class.getName());
    private static final ClassDesc SHORT = ClassDesc.of(ShortStream.class.getName());

    private static final Set<String> COLLECTIONS = Set.of(
            "java/util/Collection",
            "java/util/List",
            "java/util/ArrayList",
            "java/util/Set",
            "java/util/SequencedCollection",
            "java/util/Deque",
            "java/util/ArrayDeque");
    private static final MethodTypeDesc OF_AN_ARRAY = MethodTypeDesc.of(STREAM, CD_Object.arrayType());
    private static final Set<String> STEPS = Set.of("filter", "map");
    private static final Set<String> ENDS =
            Set.of("anyMatch", "allMatch", "noneMatch", "findFirst", "findAny", "forEach", "toList", "min", "max");
    /** The ends that need no stream at all, if they follow a collection at once. */
    private static final Set<String> TESTS = Set.of("anyMatch", "allMatch", "noneMatch");

    private final List<CodeElement> elements;

    /** The positions of the calls that are replaced. */
    private final BitSet replaced = new BitSet();

    private final BitSet direct = new BitSet();

    private int copied;

    ShortStreams(CodeModel method) {
        elements = method.elementList();
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        int at = copied++;
        if (!(element instanceof InvokeInstruction call)) {
            code.with(element);
        } else if (direct.get(at)) {
            code.invokestatic(
                    SHORT, call.name().stringValue(), call.typeSymbol().insertParameterTypes(0, CD_Collection));
        } else if (replaced.get(at)) {
            MethodTypeDesc type = call.typeSymbol();
            code.invokevirtual(
                    SHORT,
                    call.name().stringValue(),
                    type.returnType().equals(STREAM) ? type.changeReturnType(SHORT) : type);
        } else if (beginsAStream(call) && callsAfter(at) instanceof List<Integer> calls) {
            boolean isOfAnArray = call.opcode() == Opcode.INVOKESTATIC;
            if (!isOfAnArray
                    && TESTS.contains(((InvokeInstruction) elements.get(calls.getFirst()))
                            .name()
                            .stringValue())) {
                direct.set(calls.getFirst());
            } else {
                calls.forEach(replaced::set);
                code.invokestatic(
                        SHORT, "stream", MethodTypeDesc.of(SHORT, isOfAnArray ? CD_Object.arrayType() : CD_Collection));
            }
        } else {
            code.with(element);
        }
    }

    private static boolean beginsAStream(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        return call.name().equalsString("stream")
                && call.opcode() != Opcode.INVOKESPECIAL
                && (COLLECTIONS.contains(owner)
                        || (owner.equals("java/util/Arrays")
                                && call.typeSymbol().equals(OF_AN_ARRAY)));
    }

    /** Follows the stream on the stack to its end. Null if anything else is done with it, or the code branches. */
    private @Nullable List<Integer> callsAfter(int start) {
        List<Integer> calls = new ArrayList<>();
        int above = 0;
        for (int at = start + 1; at < elements.size() && above >= 0; at++) {
            int depth = above;
            switch (elements.get(at)) {
                case InvokeInstruction call
                when taken(call) > depth -> {
                    String name = call.name().stringValue();
                    calls.add(at);
                    if (!call.owner().asSymbol().equals(STREAM)
                            || call.opcode() != Opcode.INVOKEINTERFACE
                            || taken(call) != above + 1) {
                        return null;
                    } else if (ENDS.contains(name) || (name.equals("reduce") && taken(call) == 3)) {
                        return calls;
                    }
                    above = STEPS.contains(name) ? 0 : -1;
                }
                case InvokeInstruction call ->
                    above += (call.typeSymbol().returnType().equals(CD_void) ? 0 : 1) - taken(call);
                case Instruction other -> above = after(other, above);
                case LabelTarget target when jumpedTo(target) -> above = -1;
                default -> {}
            }
        }
        return null;
    }

    private boolean jumpedTo(LabelTarget target) {
        return elements.stream()
                .anyMatch(element -> element instanceof BranchInstruction jump
                        && jump.target().equals(target.label()));
    }

    private static int taken(InvokeInstruction call) {
        return call.typeSymbol().parameterCount() + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
    }

    /** How many values are above the stream afterwards; or -1 if that is not known. */
    private static int after(Instruction instruction, int above) {
        return switch (instruction) {
            case LoadInstruction _, ConstantInstruction _ -> above + 1;
            case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> above + 1;
            default ->
                above == 0
                        ? -1
                        : switch (instruction.opcode()) {
                            case GETFIELD, CHECKCAST -> above;
                            case DUP -> above + 1;
                            case POP -> above - 1;
                            default -> -1;
                        };
        };
    }
}
