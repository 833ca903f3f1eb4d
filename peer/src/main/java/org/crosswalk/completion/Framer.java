package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** Decides when a neighbour gets a frame, and puts that together. */
final class Framer {
    private static final int CLAIMS_PER_FRAME = 2_000;

    private final Map<Integer, Link> links;
    private final Gossip gossip;
    private final Launcher launcher;
    private final BooleanSupplier isRecovering;

    Framer(Map<Integer, Link> links, Gossip gossip, Launcher launcher, BooleanSupplier isRecovering) {
        this.links = links;
        this.gossip = gossip;
        this.launcher = launcher;
        this.isRecovering = isRecovering;
    }

    void flush(long nowMs, long clock, Escort escort, Completion.Wire wire) {
        for (Link link : links.values()) {
            List<Frame.Numbered> messages = link.isConnected ? depart(link, escort, nowMs) : List.of();
            if (link.isConnected
                    && (!messages.isEmpty()
                            || !link.toAcknowledge.isEmpty()
                            || link.owesReceipt(nowMs)
                            || nowMs >= gossipAtMs(link))) {
                link.toldAtMs = nowMs;
                send(link, clock, messages, wire);
            }
        }
    }

    long gossipAtMs(Link link) {
        return gossip.dueAtMs(link, mayHearSeals(link));
    }

    private static List<Frame.Numbered> depart(Link link, Escort escort, long nowMs) {
        if (!link.outbox.hasUnsent()) {
            return List.of();
        }
        List<Frame.Numbered> messages = new ArrayList<>();
        link.outbox.send(messages, nowMs, () -> escort.clear(link.name));
        for (Frame.Numbered numbered : messages) {
            Message.Wave wave = Message.Wave.read(new Decoder(numbered.message()));
            if (wave.isLaunched()) {
                escort.accompany(link.name, wave.carrier());
            }
        }
        return messages;
    }

    private void send(Link link, long clock, List<Frame.Numbered> messages, Completion.Wire wire) {
        Frame frame = new Frame(
                clock, link.receivedOnConnection, link.takenOnConnection, link.outbox.unsent() + launcher.queued());
        link.untoldDeliveries = 0;
        gossip.tellBoard(link, claim -> {
            frame.claims().add(claim);
            if (frame.claims().size() == CLAIMS_PER_FRAME) {
                Frame part = new Frame(clock, frame.received(), frame.taken(), frame.unsent());
                part.claims().addAll(frame.claims());
                frame.claims().clear();
                wire.send(link.name, part.write(new Encoder()));
            }
        });
        gossip.tellMeetings(link, frame);
        if (mayHearSeals(link)) {
            gossip.tellSeals(link, frame);
        }
        frame.acknowledged().addAll(link.toAcknowledge);
        link.toAcknowledge.clear();
        frame.messages().addAll(messages);
        if (!frame.messages().isEmpty()) {
            launcher.bequeath(link, links, frame.wills());
        }
        wire.send(link.name, frame.write(new Encoder()));
    }

    /** A leaf is told of no seal while a part of it may have been lost. */
    private boolean mayHearSeals(Link link) {
        return !(link.isLeaf && isRecovering.getAsBoolean());
    }
}
