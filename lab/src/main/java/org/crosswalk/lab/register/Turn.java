package org.crosswalk.lab.register;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** What one peer does before the network comes to rest again. An undo takes back the last transaction that still stands. */
record Turn(String peer, Deed deed, List<Act> acts) {
    enum Deed {
        COMMIT,
        UNDO,
        OFFLINE,
        ONLINE
    }

    static Turn parse(String peer, String text) {
        return text.contains(" ")
                ? new Turn(
                        peer,
                        Deed.COMMIT,
                        Arrays.stream(text.split(";")).map(Act::parse).toList())
                : new Turn(peer, Deed.valueOf(text.toUpperCase(Locale.ROOT)), List.of());
    }

    @Override
    public String toString() {
        return peer + ": "
                + (deed == Deed.COMMIT
                        ? acts.stream().map(Act::toString).collect(Collectors.joining("; "))
                        : deed.name().toLowerCase(Locale.ROOT));
    }
}
