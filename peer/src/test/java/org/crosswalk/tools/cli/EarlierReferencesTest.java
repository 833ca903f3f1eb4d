package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.credentials.PrivateFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code formats/make-references.sh} tells who has entered Ada's two exams with the release of format 14. */
@Timeout(300)
class EarlierReferencesTest {
    @Test
    void theyFollowTheNumbersThatHostsGiveAfterTheUpgrade(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_14.unpackReferences(folder);
        try {
            site.up();
            site.settle();
            for (String host : List.of("west", "north")) {
                run(0, "sql", site.net(), host, "UPDATE student SET no = '" + host + "'");
                assertThatAllHaveThemUnder(host, site);
            }

            site.kill("laptop");
            PrivateFiles.deleteAll(site.data().resolve("laptop"));
            site.up();
            assertThatAllHaveThemUnder("north", site);
        } finally {
            site.down();
        }
    }

    private static void assertThatAllHaveThemUnder(String number, Site site) throws IOException {
        site.settle();
        for (String peer : List.of("laptop", "north", "south", "west")) {
            String key = List.of("laptop", "north").contains(peer) ? "no" : "id";
            assertThat(site.rows(
                            peer,
                            "SELECT no, grade FROM student s LEFT JOIN exam ON student = s." + key + " ORDER BY 2"))
                    .as(peer)
                    .isEqualTo("[[\"%1$s\",5],[\"%1$s\",6]]".formatted(number));
            assertThat(site.client(peer).status().held()).as(peer).isZero();
        }
    }
}
