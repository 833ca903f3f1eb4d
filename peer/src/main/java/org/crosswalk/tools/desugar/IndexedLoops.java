package org.crosswalk.tools.desugar;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Makes each {@code for (T each : list)} of a method count positions. The JVM's first compiler allocates every iterator, even that of an
 * empty list. It is only for code whose lists have random access and one thread. A list that grows or shrinks meanwhile still ends the loop
 * with an exception.
 */
final class IndexedLoops implements CodeTransform {
    private static final Set<String> LISTS = Set.of("java/util/List", "java/util/ArrayList");
    private static final ClassDesc ITERATOR = ClassDesc.of("java.util.Iterator");
    private static final ClassDesc MODIFIED = ClassDesc.of("java.util.ConcurrentModificationException");

    /** A loop begins with {@code iterator}, a store, a load, {@code hasNext}, a jump, a load and {@code next}. */
    private static final int HEAD = 7;

    private final List<CodeElement> elements;
    private final List<LocalVariable> variables;

    /** By position: what to write in place of the element that is there. */
    private final List<Consumer<CodeBuilder>> steps = new ArrayList<>();

    private int copied;

    IndexedLoops(CodeModel method) {
        elements = method.elementList();
        variables = elements.stream()
                .filter(LocalVariable.class::isInstance)
                .map(LocalVariable.class::cast)
                .toList();
        elements.forEach(element -> steps.add(code -> code.with(element)));
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call
                && call.name().equalsString("iterator")
                && LISTS.contains(call.owner().asInternalName())) {
            replaceLoopAt(copied, code);
        }
        steps.get(copied++).accept(code);
    }

    private void replaceLoopAt(int start, CodeBuilder method) {
        int[] head = IntStream.range(start, elements.size())
                .filter(at -> elements.get(at) instanceof Instruction)
                .limit(HEAD)
                .toArray();
        if (head.length < HEAD
                || !(elements.get(head[1]) instanceof StoreInstruction store && isUnnamed(store.slot()))
                || !(loads(head[2], store.slot()) && calls(head[3], "hasNext"))
                || !(elements.get(head[4]) instanceof BranchInstruction exit && exit.opcode() == Opcode.IFEQ)
                || !(loads(head[5], store.slot()) && calls(head[6], "next"))) {
            return;
        }
        int list = store.slot();
        int size = method.allocateLocal(TypeKind.INT);
        int position = method.allocateLocal(TypeKind.INT);
        steps.set(head[0], code -> size(code.dup()).istore(size).iconst_0().istore(position));
        steps.set(head[2], code -> code.iload(position));
        steps.set(head[3], code -> code.iload(size));
        steps.set(head[4], code -> code.ifThen(Opcode.IF_ICMPGE, atEnd -> leave(atEnd, list, size, exit.target())));
        steps.set(
                head[6],
                code -> code.iload(position)
                        .invokeinterface(CD_List, "get", MethodTypeDesc.of(CD_Object, CD_int))
                        .iinc(position, 1));
    }

    /** An iterator that the source names may be put to other uses. Without a table of variables there is no telling. */
    private boolean isUnnamed(int slot) {
        return !variables.isEmpty()
                && variables.stream()
                        .noneMatch(named ->
                                named.slot() == slot && named.typeSymbol().equals(ITERATOR));
    }

    private boolean loads(int at, int slot) {
        return elements.get(at) instanceof LoadInstruction load && load.slot() == slot;
    }

    private boolean calls(int at, String method) {
        return elements.get(at) instanceof InvokeInstruction call && call.name().equalsString(method);
    }

    private static void leave(CodeBuilder code, int list, int size, Label exit) {
        code.iload(size).ifeq(exit);
        size(code.aload(list)).iload(size).if_icmpeq(exit);
        code.new_(MODIFIED).dup().invokespecial(MODIFIED, INIT_NAME, MTD_void).athrow();
    }

    private static CodeBuilder size(CodeBuilder code) {
        return code.invokeinterface(CD_List, "size", MethodTypeDesc.of(CD_int));
    }
}
