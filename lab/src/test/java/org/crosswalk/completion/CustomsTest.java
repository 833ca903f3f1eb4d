package org.crosswalk.completion;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Forgery;
import org.crosswalk.exchange.Index;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Rows;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Plan;
import org.crosswalk.store.Batch;
import org.junit.jupiter.api.Test;

/** North has invented ids for south's courses. The laptop only copies notes to it. */
class CustomsTest {
    private final Catalogue catalogue = catalogue();
    private final Customs customs = new Customs(parts(), "north");

    @Test
    void aMappingThatInventsIdsMayBindOne() {
        assertThatNoException().isThrownBy(() -> customs.check(Ids.of("south"), bindingBy("courses")));
    }

    @Test
    void oneThatOnlyCopiesMayNot() {
        assertThatIllegalArgumentException().isThrownBy(() -> customs.check(Ids.of("laptop"), bindingBy("notes")));
    }

    @Test
    void norMayItsSourceNameTheOther() {
        assertThatIllegalArgumentException().isThrownBy(() -> customs.check(Ids.of("laptop"), bindingBy("courses")));
    }

    private Delivery bindingBy(String name) {
        return Forgery.binding(catalogue.network().mappings().stream()
                .filter(mapping -> mapping.name().equals(name))
                .mapToInt(Ids::of)
                .findAny()
                .orElseThrow());
    }

    private Exchange.Parts parts() {
        Batch batch = new Batch(new MemoryStore());
        Marks marks = new Marks(catalogue.connectedWith("north"));
        Rows rows = new Rows(batch, marks);
        Index index = new Index(catalogue, "north", Plan.of(catalogue, "north"), batch, rows);
        return new Exchange.Parts(catalogue, batch, rows, index, new Policy(catalogue, "north"), marks, _ -> false);
    }

    private static Catalogue catalogue() {
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", """
                mapping courses: south.course(code: c) -> north.course(id: i, code: c).
                mapping notes: laptop.note(id: i, body: b) -> north.note(id: i, body: b).
                """));
        for (String peer : new String[] {"north", "south", "laptop"}) {
            files.put("peers/" + peer + "/peer.toml", "api = '" + peer + ":7001'\nlink = '" + peer + ":8001'");
            files.put("peers/" + peer + "/schema.sql", """
                    CREATE TABLE course (id INT PRIMARY KEY, code TEXT UNIQUE);
                    CREATE TABLE note (id INT PRIMARY KEY, body TEXT, author TEXT NOT NULL, pages INT DEFAULT 1);
                    """);
        }
        return new Catalogue(NetworkReader.read(files));
    }
}
