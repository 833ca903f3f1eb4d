package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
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

    @Test
    void alsoWhileTheLaptopIsAwayAndOnceItIsRetired(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_14.unpackReferences(folder);
        List<String> campuses = List.of("north", "south", "west");
        try {
            site.up("north", "south", "west");
            site.settle();
            run(0, "sql", site.net(), "west", "UPDATE student SET no = 'S2'");
            assertThatTheyAreUnder("S2", site, campuses);

            PrivateFiles.deleteAll(site.net().resolve("peers/laptop"));
            Path mappings = site.net().resolve("mappings/all.map");
            Files.writeString(mappings, Files.readString(mappings).replaceAll(".*laptop.*\n", ""));
            run(0, "apply", site.net(), "--keep-rows");
            run(0, "sql", site.net(), "south", "UPDATE student SET no = 'S3'");
            assertThatTheyAreUnder("S3", site, campuses);
        } finally {
            site.down();
        }
    }

    @Test
    void alsoWhileACampusIsStillToBeUpgraded(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_14.unpackReferences(folder);
        try {
            site.up("laptop", "north", "south");
            site.settle();
            run(0, "sql", site.net(), "north", "UPDATE student SET no = 'S2'");
            assertThatTheyAreUnder("S2", site, List.of("laptop", "north", "south"));

            site.up();
            assertThatAllHaveThemUnder("S2", site);
        } finally {
            site.down();
        }
    }

    @Test
    void aNewNumberThenDoublesNoStudentAtHerHome(@TempDir Path folder) throws Exception {
        Site site = EarlierRelease.FORMAT_14.unpackOffice(folder);
        try {
            site.up("north", "office");
            site.settle();
            run(0, "sql", site.net(), "office", "UPDATE student SET no = 'S2'");
            assertThatTheyAreUnder("S2", site, List.of("north"));
        } finally {
            site.down();
        }
    }

    private static void assertThatAllHaveThemUnder(String number, Site site) throws IOException {
        assertThatTheyAreUnder(number, site, List.of("laptop", "north", "south", "west"));
    }

    private static void assertThatTheyAreUnder(String number, Site site, List<String> peers) throws IOException {
        site.settle();
        for (String peer : peers) {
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
