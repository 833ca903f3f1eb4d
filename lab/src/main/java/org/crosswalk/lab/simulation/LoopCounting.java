package org.crosswalk.lab.simulation;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the engine's classes in this JVM, so that each jump backwards calls {@link WorkLimit#count}. So does each lambda, since
 * that is the body of a loop in a stream. The shipped peer has no counter.
 */
final class LoopCounting implements ClassFileTransformer {
    /** Rules and values are left out, since the reference model runs them too. */
    private static final Pattern ENGINE = Pattern.compile(
            "org[./]crosswalk[./](core|engine|exchange|admission|completion|recovery|log|request|store)[./].*");

    private static final ClassDesc COUNTER = ClassDesc.of(WorkLimit.class.getName());

    private final ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
            ClassHierarchyResolver.ofResourceParsing(LoopCounting.class.getClassLoader())));

    private LoopCounting() {}

    static void install() {
        Instrumentation jvm = ByteBuddyAgent.install();
        jvm.addTransformer(new LoopCounting(), true);
        try {
            jvm.retransformClasses(Arrays.stream(jvm.getAllLoadedClasses())
                    .filter(type -> ENGINE.matcher(type.getName()).matches() && jvm.isModifiableClass(type))
                    .toArray(Class<?>[]::new));
        } catch (UnmodifiableClassException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, @Nullable String name, Class<?> earlier, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !ENGINE.matcher(name).matches()) {
            return null;
        }
        ClassTransform counting = (type, member) -> {
            if (member instanceof MethodModel method) {
                boolean isLambda = method.methodName().stringValue().startsWith("lambda$");
                type.transformMethod(method, MethodTransform.transformingCode(new Counting(isLambda)));
            } else {
                type.with(member);
            }
        };
        return files.transformClass(files.parse(bytes), counting);
    }

    private record Counting(boolean isLambda, Set<Label> passed) implements CodeTransform {
        Counting(boolean isLambda) {
            this(isLambda, new HashSet<>());
        }

        @Override
        public void atStart(CodeBuilder code) {
            if (isLambda) {
                count(code);
            }
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            if (element instanceof LabelTarget target) {
                passed.add(target.label());
            } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
                count(code);
            }
            code.with(element);
        }

        private static void count(CodeBuilder code) {
            code.invokestatic(COUNTER, "count", ConstantDescs.MTD_void);
        }
    }
}
