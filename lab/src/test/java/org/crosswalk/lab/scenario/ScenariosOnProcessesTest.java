package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The longest test. As a class of its own it runs beside {@link ScenariosTest}, in another JVM. */
class ScenariosOnProcessesTest {
    @TestFactory
    @Execution(ExecutionMode.CONCURRENT)
    List<DynamicTest> onProcesses() throws IOException {
        return ScenariosTest.all(Mode.PROCESSES, Scenario::playOnProcesses);
    }
}
