package org.crosswalk.host.process;

/** Where the JVM of a peer begins if it is optimised on request. Until {@link Compilers} has taken over, it compiles by its own rules. */
final class CrowdMain {
    private CrowdMain() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        Compilers.takeOver();
        ProgramFiles.runMain(arguments);
    }
}
