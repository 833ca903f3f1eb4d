package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dry run whose edits were refused, or went nowhere, would link next to nothing, and nobody would notice. */
class DryRunTest {
    @Test
    void itsTransactionsAreTakenAndReachTheOtherEngines(@TempDir Path folder) throws Exception {
        Path script = folder.resolve("script");
        DryRun.write(RehearsedNetwork.write(folder), script);
        int transactions = RehearsedRegistrar.briefScript().size();
        int edits = String.join("", RehearsedRegistrar.briefScript()).split("\"op\"", -1).length - 1;

        DryRun.Result result = DryRun.play(script);

        assertThat(result.committed() + result.refused()).isEqualTo(transactions);
        assertThat(result.refused()).isLessThan(transactions / 4);
        assertThat(result.changesShown()).isGreaterThan(2L * edits);
    }
}
