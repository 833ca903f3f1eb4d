package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;

/** Decodes and checks all of a frame before any of it takes effect, so that a malformed one changes nothing. */
final class FrameReader {
    private final Delivery delivery;
    private final Greetings greetings;
    private final Meta meta;
    private final FrameChecks checks;
    private final Plan plan;
    private long activity;

    /** The frame that is being read gives a number to another peer than this definition does. */
    private boolean isOfAnotherLine;

    FrameReader(Delivery delivery, Greetings greetings, Plan plan, Meta meta) {
        this.delivery = delivery;
        this.greetings = greetings;
        this.meta = meta;
        this.plan = plan;
        checks = new FrameChecks(plan, delivery.pages.reader);
    }

    /** How many hellos and sections have been taken. */
    long activity() {
        return activity;
    }

    /** Returns what the frame does in a turn. Throws some runtime exception if it is malformed. */
    Runnable read(Link link, byte[] frame) {
        Decoder in = new Decoder(frame);
        int kind = in.octet();
        if (kind == Hello.KIND) {
            Hello hello = checks.hello(Hello.read(in));
            FrameChecks.require(!in.hasMore(), "bytes after a hello");
            return () -> {
                activity++;
                greetings.take(link, hello, delivery.nowMs());
                delivery.refusals.greeted(link);
            };
        }
        FrameChecks.require(kind == Header.KIND, "an unknown kind of frame");
        Header header = Header.read(in);
        if (!meta.isRecovering) {
            checks.inbox(link);
        }
        isOfAnotherLine = false;
        List<Runnable> sections = new ArrayList<>();
        List<Runnable> vouching = new ArrayList<>(0);
        while (in.hasMore()) {
            Section section = Section.of(in.octet());
            (vouchesForMessages(section) ? vouching : sections).add(section(link, section, in));
        }
        return isOfAnotherLine
                ? () -> greetings.partFrom(link, delivery.nowMs())
                : () -> take(link, header, sections, vouching);
    }

    /** No wave waits for a laptop. So a seal or an answer is true there only once it has all that its neighbour has sent before. */
    private boolean vouchesForMessages(Section section) {
        return delivery.outboxes.isLaptop() && (section == Section.PAGE || section == Section.REFINE);
    }

    private void take(Link link, Header header, List<Runnable> sections, List<Runnable> vouching) {
        checks.forgetNotices();
        if (!link.isGreeted || header.life() != link.life || header.yourLife() != meta.life) {
            return;
        }
        link.heardUnsent = header.unsent();
        link.heardHeld = header.held();
        link.hasHeardHeader = true;
        delivery.deposits.shown().heard(link);
        link.heardRun = header.run();
        link.heardSerial = header.serial();
        link.flow.heard(header.sentBytes(), header.echoedBytes());
        link.notePacedTaken(header.taken());
        if (link.window.taken(header.taken())) {
            link.presence.progressed(delivery.nowMs());
        }
        if (header.isBusy()) {
            link.presence.heardBusy(delivery.nowMs());
        }
        activity += sections.size() + vouching.size();
        sections.forEach(Runnable::run);
        if (!vouching.isEmpty()) {
            link.putBehindMessages(vouching);
        }
    }

    private Runnable section(Link link, Section section, Decoder in) {
        return switch (section) {
            case PAGE -> {
                Pages.Telling telling = Pages.Telling.read(in);
                checks.telling(telling, delivery.pages.version(telling.origin()));
                isOfAnotherLine |= !telling.name().isEmpty()
                        && telling.origin() < plan.peers.size()
                        && !telling.name().equals(plan.peers.get(telling.origin()));
                yield () -> delivery.pages.take(link, telling);
            }
            case WANT -> {
                PageRequests.Request request = PageRequests.Request.read(in);
                checks.stamp(request.wave());
                yield () -> delivery.pages.take(link, request);
            }
            case REFINE -> {
                Tau wave = checks.stamp(in.tau());
                long token = in.fixed64();
                byte[] notices = checks.notices(in.bytes());
                yield () -> delivery.pages.lateAnswers.heard(new Refinements.Refinement(wave, token, notices), link);
            }
            case MESSAGE -> {
                Link.Incoming message = new Link.Incoming(in.number(), in.octet(), checks.message(link, in.bytes()));
                yield () -> link.inbox.add(message);
            }
            case ANSWER -> {
                long seq = in.number();
                byte[] notices = in.flag() ? checks.notices(in.bytes()) : null;
                yield () -> {
                    // What is given up on the word of a neighbour's disk is stored with the state of that disk.
                    link.isChanged = true;
                    delivery.outboxes.answered(link, seq, notices);
                };
            }
            case FLOOR -> {
                int peer = in.integer();
                Tau floor = in.tau();
                long version = in.number();
                yield () -> delivery.horizon.heard(link, peer, floor, version, delivery.nowMs());
            }
            case WORD -> {
                long word = in.number();
                yield () -> delivery.pages.words.learn(word);
            }
            case HIDES -> {
                long taken = in.number();
                Tau firstHidden = in.tau();
                yield () -> delivery.rewrites.drop(link, taken, firstHidden);
            }
            case REFUSED -> delivery.refusals.decode(in.bytes());
            case DEPOSITS -> {
                BooleanSupplier mustSync = delivery.deposits.decode(link, in);
                yield () -> {
                    link.isChanged = true;
                    if (mustSync.getAsBoolean()) {
                        delivery.outboxes.requireSync();
                    }
                };
            }
        };
    }
}
