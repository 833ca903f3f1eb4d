package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.TransactionId;
import org.junit.jupiter.api.Test;

/** A receipt names no loss only if the edit shows, whatever key its row has got. */
class ReceiptsAfterNewKeysTest {
    private final LimitedLaptop net = new LimitedLaptop(1, true, Map.of());

    @Test
    void aNumberThatShowsHasNotLost() {
        String number = net.edit("south", "set student ada id bo");
        assertThat(loss("north", number)).isEmpty();
        assertThat(loss("south", number)).isEmpty();

        net.edit("south", "set student bo id dee");
        assertThat(loss("north", number)).isEmpty();
        assertThat(loss("south", number)).isEmpty();
    }

    @Test
    void aNumberLosesToALaterOne() {
        net.cluster.host("south").setOffline(true);
        String number = net.edit("south", "set student ada id bo");
        net.edit("north", "set student ada id dee");
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThat(loss("north", number)).contains("id = bo", "dee");
        assertThat(loss("south", number)).contains("id = bo", "dee");
    }

    @Test
    void aNumberThatIsTakenHasLost() {
        net.cluster.host("south").setOffline(true);
        String number = net.edit("south", "set student ada id bo");
        net.edit("north", "put student bo Law Bo");
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThat(loss("north", number)).contains("id = bo", "ada");
    }

    @Test
    void aRegradeOfADeletedCopyStaysLostUnderANewKey() {
        String delete = net.edit("south", "delete exam 1");
        String regrade = net.edit("north", "set exam 1 grade A");
        net.edit("north", "set exam 1 id 3");

        assertThat(net.rows("south", "exam")).isEqualTo("2 cy A1 C");
        assertThat(loss("south", regrade)).contains("grade = A", delete);
        assertThat(loss("north", regrade)).isEmpty();
    }

    private String loss(String peer, String transaction) {
        TransactionId id = TransactionId.parse(transaction).orElseThrow();
        var search = net.cluster.host(peer).engine().receipt(id, List.of(id));
        while (search.advance()) {}
        var loss = search.result().orElseThrow().loss();
        return loss == null ? "" : loss.message().replace("'", "");
    }
}
