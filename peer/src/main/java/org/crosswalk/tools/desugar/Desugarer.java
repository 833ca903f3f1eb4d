package org.crosswalk.tools.desugar;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_SUPER;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.model.plain.PlainList;

/**
 * Copies a folder of classes, and gives each lambda, each switch on types, and each record's {@code equals} and {@code hashCode} a
 * plain class. The JVM's first compiler calls into the JVM for each capturing lambda, and through chains of method handles for the
 * others. All code also gets  {@link GrowingLists} and {@link PlainCalls}, and the core {@link IndexedLoops}. See
 * journal/optimising-a-crowd.md and journal/fifth-cost-of-a-row.md.
 */
public final class Desugarer {
    /** Each new class has a static method of this name, which takes and gives the same as the call that it replaces. */
    static final String ENTRY = "$call";

    /** The packages that get {@link IndexedLoops}. */
    private static final Pattern ONE_THREAD = Pattern.compile("org\\.crosswalk\\.(core|model)\\b.*");

    private final ClassLoader loader;
    private final ClassFile format;

    private final Map<ClassDesc, byte[]> classes = new HashMap<>();

    /** The new classes of each outermost one. As its nestmates they may call private methods. */
    private final Map<ClassDesc, List<ClassDesc>> added = new HashMap<>();

    private Desugarer(ClassLoader loader) {
        this.loader = loader;
        format = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(loader).cached()));
    }

    /** Takes the compiler's folder, which must be on the class path too, and the folder to replace. */
    public static void main(String[] arguments) throws IOException {
        copy(Path.of(arguments[0]), Path.of(arguments[1]), ClassLoader.getSystemClassLoader());
    }

    /** The loader finds the classes and all that they use. */
    static void copy(Path from, Path to, ClassLoader loader) throws IOException {
        if (Files.exists(to)) {
            MoreFiles.deleteRecursively(to, ALLOW_INSECURE);
        }
        Desugarer desugarer = new Desugarer(loader);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                if (file.toString().endsWith(".class")) {
                    desugarer.rewrite(desugarer.format.parse(file));
                } else {
                    write(to.resolve(from.relativize(file)), Files.readAllBytes(file));
                }
            }
        }
        desugarer.added.forEach(desugarer::admit);
        for (Map.Entry<ClassDesc, byte[]> entry : desugarer.classes.entrySet()) {
            write(to.resolve(internalName(entry.getKey()) + ".class"), entry.getValue());
        }
    }

    private static void write(Path file, byte[] bytes) throws IOException {
        Files.createDirectories(file.getParent());
        Files.write(file, bytes);
    }

    private static String internalName(ClassDesc type) {
        String descriptor = type.descriptorString();
        return descriptor.substring(1, descriptor.length() - 1);
    }

    private void rewrite(ClassModel model) {
        ClassDesc owner = model.thisClass().asSymbol();
        ClassDesc host = model.findAttribute(Attributes.nestHost())
                .map(attribute -> attribute.nestHost().asSymbol())
                .orElse(owner);
        byte[] rewritten = format.transformClass(
                model, ClassTransform.transformingMethodBodies((code, element) -> copy(element, code, owner, host)));
        if (ONE_THREAD.matcher(owner.packageName()).matches()) {
            rewritten = with(rewritten, IndexedLoops::new);

            rewritten = with(rewritten, _ -> this::copyUnlessCastToAnInterface);
        }
        if (!owner.packageName().equals(PlainList.class.getPackageName())) {
            rewritten = with(rewritten, GrowingLists::new);
            rewritten = with(rewritten, PlainCalls::new);
        }
        classes.put(owner, rewritten);
    }

    private byte[] with(byte[] bytes, Function<CodeModel, CodeTransform> rewriting) {
        return format.transformClass(format.parse(bytes), ClassTransform.transformingMethods((method, element) -> {
            if (element instanceof CodeModel body) {
                method.transformCode(body, rewriting.apply(body));
            } else {
                method.with(element);
            }
        }));
    }

    /** The first compiler searches the class's interfaces for each such cast, and generics make many. Any call through one checks again. */
    private void copyUnlessCastToAnInterface(CodeBuilder code, CodeElement element) {
        if (!(element instanceof TypeCheckInstruction cast
                && cast.opcode() == Opcode.CHECKCAST
                && isInterface(cast.type().asSymbol()))) {
            code.with(element);
        }
    }

    private boolean isInterface(ClassDesc type) {
        try {
            return !type.isArray()
                    && Class.forName(internalName(type).replace('/', '.'), false, loader)
                            .isInterface();
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }

    private void copy(CodeElement element, CodeBuilder code, ClassDesc owner, ClassDesc host) {
        // Annotations of local variables' types would keep their old offsets. Only the compiler reads them.
        if (element instanceof RuntimeVisibleTypeAnnotationsAttribute) {
            return;
        }
        if (!(element instanceof InvokeDynamicInstruction call)) {
            code.with(element);
            return;
        }
        List<ClassDesc> mates = added.computeIfAbsent(host, _ -> new ArrayList<>());
        ClassDesc plain = ClassDesc.ofInternalName(internalName(owner) + "$$" + mates.size());
        members(call, plain, owner)
                .ifPresentOrElse(
                        members -> {
                            classes.put(
                                    plain,
                                    format.build(
                                            plain,
                                            out -> members.accept(out.withFlags(ACC_FINAL | ACC_SYNTHETIC | ACC_SUPER)
                                                    .with(NestHostAttribute.of(host)))));
                            mates.add(plain);
                            code.invokestatic(plain, ENTRY, call.typeSymbol());
                        },
                        () -> code.with(call));
    }

    /** Empty for a call that stays as it is: one that joins texts, say, or a switch on constants. */
    private static Optional<Consumer<ClassBuilder>> members(
            InvokeDynamicInstruction call, ClassDesc plain, ClassDesc owner) {
        String bootstrap = call.bootstrapMethod().owner().displayName() + "."
                + call.bootstrapMethod().methodName();
        return switch (bootstrap) {
            case "LambdaMetafactory.metafactory" -> Optional.of(new PlainLambda(plain, call)::addTo);
            case "SwitchBootstraps.typeSwitch" -> PlainTypeSwitch.of(call).map(found -> found::addTo);
            case "ObjectMethods.bootstrap" -> PlainRecordMethod.of(owner, call).map(found -> found::addTo);
            default -> Optional.empty();
        };
    }

    private void admit(ClassDesc host, List<ClassDesc> mates) {
        ClassModel model = format.parse(requireNonNull(classes.get(host)));
        List<ClassDesc> all = new ArrayList<>(mates);
        model.findAttribute(Attributes.nestMembers())
                .ifPresent(members -> members.nestMembers().forEach(member -> all.add(member.asSymbol())));
        ClassTransform replacing = ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                .andThen(ClassTransform.endHandler(out -> out.with(NestMembersAttribute.ofSymbols(all))));
        classes.put(host, format.transformClass(model, replacing));
    }
}
