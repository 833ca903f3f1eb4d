package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Executable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jdk.test.whitebox.WhiteBox;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The JVM's diagnostic interface is no standard, so this holds it to what a peer needs of it. */
@Timeout(120)
@EnabledIf("org.crosswalk.host.process.Compilers#canTakeRequests")
class CompilersTest {
    @Test
    void codeOfTheStartIsOptimisedOnRequestAndNotBefore(@TempDir Path folder) throws Exception {
        Path jar = folder.resolve("boot.jar");
        Compilers.writeJar(jar);
        List<String> command = new ArrayList<>(List.of(ProgramFiles.java()));
        command.addAll(ProgramFiles.peerOptions().subList(0, 1));
        command.addAll(WarmUp.OPTIONS);
        command.addAll(Compilers.OPTIONS);
        command.addAll(List.of("-Xbootclasspath/a:" + jar, "-cp", ProgramFiles.classPath(), Child.class.getName()));
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            assertThat(new String(child.getInputStream().readAllBytes(), UTF_8).lines())
                    .containsExactly("never called: 1", "at the start: 1", "under load: 1", "on request: 4");
        } finally {
            child.destroyForcibly();
        }
    }

    static final class Child {
        private static long sum;

        static void work(int number) {
            sum += 31L * number + sum % 7;
        }

        static void rest() {
            sum = 0;
        }

        private static void workHard() {
            for (int i = 0; i < 1_000_000; i++) {
                work(i);
            }
        }

        public static void main(String[] arguments) throws InterruptedException {
            Compilers.takeOver();
            Executable work =
                    HotMethods.find(Child.class.getName() + " work (I)V").orElseThrow();
            WhiteBox jvm = new WhiteBox();
            List<Executable> missing = HotMethods.find(List.of(Child.class.getName() + " rest ()V"));
            Compilers.makePlain(missing);
            System.out.println("never called: " + jvm.getMethodCompilationLevel0(missing.getFirst(), false));
            while (jvm.getMethodCompilationLevel0(work, false) == 0) {
                workHard();
            }
            System.out.println("at the start: " + jvm.getMethodCompilationLevel0(work, false));
            Compilers.handBack();
            workHard();
            System.out.println("under load: " + jvm.getMethodCompilationLevel0(work, false));
            Compilers.optimise(List.of(work));
            System.out.println("on request: " + jvm.getMethodCompilationLevel0(work, false));
        }
    }
}
