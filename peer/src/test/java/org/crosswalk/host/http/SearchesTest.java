package org.crosswalk.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.http.ReadinessTest.field;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.process.RunningPeer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SearchesTest {
    private record Fixed(boolean advance, String result) implements Search<String> {}

    @Test
    void endlessOnesKeepNobodyWaitingAndEndWithTheirClients(@TempDir Path scratch) throws Exception {
        Path folder = scratch.resolve("network");
        Network network = new TestNetwork(folder).campus("north").read();
        try (RunningPeer north = RunningPeer.start(folder, network, "north", scratch.resolve("data"))) {
            Searches searches = new Searches("north", (Keeper) field(field(north, "shift"), "keeper"));
            AtomicBoolean isAwaited = new AtomicBoolean(true);
            List<CompletableFuture<String>> endless = Stream.generate(
                            () -> searches.run(request(isAwaited::get), _ -> new Fixed(true, "never")))
                    .limit(20)
                    .toList();
            assertThat(searches.run(request(() -> true), _ -> new Fixed(false, "found"))
                            .join())
                    .isEqualTo("found");
            assertThat(endless).noneMatch(CompletableFuture::isDone);
            isAwaited.set(false);
            endless.forEach(search -> assertThatThrownBy(search::join).hasMessageContaining("given up"));
        }
    }

    private static Request request(BooleanSupplier isAwaited) {
        return new Request(
                HttpMethod.GET, new QueryStringDecoder("/"), EmptyHttpHeaders.INSTANCE, new byte[0], null, isAwaited);
    }
}
