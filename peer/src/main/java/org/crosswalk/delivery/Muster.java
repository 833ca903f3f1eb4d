package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.store.*;

/**
 * Neighbours that recover together are fellows, and leave each phase together. Each floods a report whenever it has nothing to do. The phase
 * is over when all have reported, and every message that one has sent to another has been taken.
 */
public final class Muster {
    private record Channel(int peer, long life, long sent, long taken) {}

    private record Report(int peer, long life, long version, int phase, List<Channel> channels) {}

    private final int self;
    private final Meta meta;
    private final List<Link> links;
    private final Map<Integer, Report> reports = new TreeMap<>();

    Muster(int self, Meta meta, List<Link> links) {
        this.self = self;
        this.meta = meta;
        this.links = links;
    }

    /** To be asked only while this peer has nothing left to do in that phase. */
    public boolean isOver(int phase) {
        List<Channel> channels = links.stream().filter(link -> link.isFellow).map(link -> new Channel(link.peer, link.life, link.lastSeq, link.taken)).toList();
        Report last = reports.get(self);
        if (last == null || last.phase != phase || !last.channels.equals(channels)) {
            spread(new Report(self, meta.life, last == null ? 1 : last.version + 1, phase, channels));
        }
        boolean isQuiet = true;
        List<Report> group = new ArrayList<>(List.of(reports.get(self)));
        for (int i = 0; i < group.size(); i++) {
            Report report = group.get(i);
            for (Channel channel : report.channels) {
                Report other = reports.get(channel.peer);
                boolean isKnown = other != null && other.life == channel.life;
                isQuiet &= isKnown && other.phase == phase && other.channels.contains(new Channel(report.peer, report.life, channel.taken, channel.sent));
                if (isKnown && !group.contains(other)) {
                    group.add(other);
                }
            }
        }
        return isQuiet || group.stream().anyMatch(report -> report.phase > phase);
    }

    void read(Decoder in) {
        Report report = new Report(in.integer(), in.number(), in.number(), in.integer(), in.list(() -> new Channel(in.integer(), in.number(), in.number(), in.number())));
        Report known = reports.get(report.peer);
        if (report.peer != self && (known == null || report.life > known.life || report.life == known.life && report.version > known.version)) {
            spread(report);
        }
    }

    void greet(Link fellow) {
        reports.values().forEach(report -> tell(fellow, report));
    }

    private void spread(Report report) {
        reports.put(report.peer, report);
        links.stream().filter(link -> link.isFellow && link.isGreeted).forEach(link -> tell(link, report));
    }

    private static void tell(Link link, Report report) {
        Encoder out = link.say(Link.REPORT).number(report.peer).number(report.life).number(report.version).number(report.phase);
        out.list(report.channels, channel -> out.number(channel.peer).number(channel.life).number(channel.sent).number(channel.taken));
    }
}
