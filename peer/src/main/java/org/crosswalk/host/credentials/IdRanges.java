package org.crosswalk.host.credentials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.request.IdBlocks;

/** The authority's file of the ranges of ids that it has given: a peer's name and a number on each line. None is given twice. */
final class IdRanges {
    private static final Pattern LINE = Pattern.compile("(\\w+) (\\d{4})");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path file;
    private final Map<String, Integer> given = new TreeMap<>();

    IdRanges(Path file) throws IOException {
        this.file = file;
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            Matcher fields = LINE.matcher(line.strip());
            if (fields.matches()) {
                given.put(fields.group(1), Integer.valueOf(fields.group(2)));
            } else if (!line.isBlank()) {
                throw new IOException(file + " is damaged: each line must hold a peer's name and four digits");
            }
        }
    }

    /** The file for a peer's credentials. There is none once all ranges are taken, and the peer then goes by its name. */
    Map<String, String> fileFor(String peer) throws IOException {
        if (!given.containsKey(peer)) {
            Set<Integer> taken = new HashSet<>(given.values());
            int[] free = IntStream.range(IdBlocks.FIRST_RANGE, IdBlocks.FIRST_BY_NAME)
                    .filter(range -> !taken.contains(range))
                    .toArray();
            if (free.length == 0) {
                return Map.of();
            }
            // An authority that is put back from an older copy would give the lowest one again.
            given.put(peer, free[RANDOM.nextInt(free.length)]);
            PrivateFiles.writeForFoldersOwner(
                    file,
                    given.entrySet().stream()
                            .map(line -> line.getKey() + " " + line.getValue() + "\n")
                            .collect(Collectors.joining()));
        }
        return Map.of(Credentials.ID_RANGE, given.get(peer) + "\n");
    }
}
