package org.crosswalk.lab.shapes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class ShapesTest {
    @Test
    void plainEditsAreRightOnRandomSchemas() {
        assertThat(shapes("--seeds 20 --without NUMBERS,HOSTS_NUMBERS,MOVES,HOSTS_MOVES"))
                .isZero();
    }

    /** Each of these went wrong at 518cc288. */
    @Test
    void newNumbersAndMovesAreRightOnTheseSchemas() {
        assertThat(
                        shapes(
                                "--only 18,31,44,87,100,105,116,151,152,179,189,196,203,211,230,256,261,263,290,298,309,314,337,344"))
                .isZero();
    }

    @Test
    @ExpectedToFail("new numbers and moves still go wrong on some schemas, above all with three levels of keys")
    void andOnThese() {
        assertThat(shapes("--only 284,327,332,358,375,395")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "'remark: remark).', 'remark: remark + 1).', WRONG_VALUE",
        "'remark: remark)', 'remark: remark), remark < 0', WRONG_ROWS",
        "'remark INTEGER', 'remark INTEGER CHECK (remark < 0)', REFUSED"
    })
    void theJudgeNoticesAnotherNetworkThanItsRegisters(String right, String wrong, Finding.Kind kind)
            throws IOException {
        Consortium consortium = Consortium.drawn(1, Set.of());
        List<String> opening = consortium.opening().stream()
                .map(line -> line.endsWith(right) || (line.contains("CREATE") && line.contains(right))
                        ? line.replace(right, wrong)
                        : line)
                .toList();
        Play play = new Play(consortium, opening);

        assertThatThrownBy(() -> play.play(Clerk.history(consortium, 20)))
                .isInstanceOfSatisfying(
                        Finding.class, finding -> assertThat(finding.kind).isEqualTo(kind));
    }

    private static int shapes(String arguments) {
        return new CommandLine(new ShapesCommand()).execute(arguments.split(" "));
    }
}
