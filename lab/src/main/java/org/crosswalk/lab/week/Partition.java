package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.lab.process.Line;
import org.crosswalk.lab.process.Patience;

/**
 * Puts a relay between a laptop and its campus, which can stop passing bytes without closing any connection. For that the
 * laptop runs from a copy of the network's folder, in which its campus has the relay's address.
 */
final class Partition {
    private final Site site;
    private final Campus laptop;
    private final Line line;
    private volatile boolean cut;

    /** The laptop is connected through the relay when this returns. */
    Partition(Trouble.Stage stage, Campus laptop, Campus campus) throws IOException, InterruptedException {
        this.laptop = laptop;
        site = stage.site();
        if (site.process(laptop).isEmpty() || site.process(campus).isEmpty()) {
            throw new IOException(
                    "--laptop-edits needs " + laptop.name() + " and " + campus.name() + " to run on this machine");
        }
        Plan plan = stage.registers().plan;
        line = new Line(plan.host(campus), plan.linkPort(campus), () -> cut, () -> cut);
        Path copy = site.folder().resolve("laptop-network");
        NetworkFolder.write(plan, stage.registers().consortium, copy);
        Path addresses = copy.resolve("peers").resolve(campus.name()).resolve("peer.toml");
        Files.writeString(
                addresses, Files.readString(addresses).replace(plan.link(campus), "127.0.0.1:" + line.port()));
        Files.deleteIfExists(copy.resolve("secrets"));
        Files.createSymbolicLink(copy.resolve("secrets"), site.network().resolve("secrets"));
        site.kill(laptop);
        site.up(copy, laptop);
        Patience.await(
                "the laptop is connected through the relay",
                () -> stage.peers().at(laptop.index()).status().links().stream().anyMatch(link -> link.connected()));
    }

    void setCut(boolean cut) {
        this.cut = cut;
    }

    /** The relay ends with the driver, so the laptop goes back to the network's own folder. */
    void remove() throws IOException, InterruptedException {
        site.kill(laptop);
        line.close();
        site.up();
    }
}
