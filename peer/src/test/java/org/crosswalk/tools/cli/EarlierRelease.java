package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.crosswalk.host.process.TestNetwork;

/** The files that an earlier release has written, from {@code formats/}. */
enum EarlierRelease {
    FORMAT_4("8910e27"),
    FORMAT_6("d496f29"),
    FORMAT_7("fc44f179"),
    FORMAT_8("6bd11ff6"),
    FORMAT_9("0487a0ad"),
    FORMAT_10("9e88edc5"),
    FORMAT_11("5f680421"),
    FORMAT_12("add9c172"),
    FORMAT_13("57ca0f9c"),
    FORMAT_14("ddbad5c7"),
    FORMAT_15("7673e4d9"),
    FORMAT_16("3925fc24"),
    FORMAT_17("518cc288"),
    FORMAT_18("fe4aa5a3");

    private final String commit;

    EarlierRelease(String commit) {
        this.commit = commit;
    }

    /** What {@code make.sh} has entered. */
    Site unpack(Path folder) throws IOException {
        return unpack(commit + ".zip", folder);
    }

    /** What {@code make-edits.sh} has entered. */
    Site unpackEdits(Path folder) throws IOException {
        return unpack(commit + "-edits.zip", folder);
    }

    /** What {@code make-deletes.sh} has entered, for format 4 alone. */
    Site unpackDeletes(Path folder) throws IOException {
        return unpack(commit + "-deletes.zip", folder);
    }

    /** What {@code make-unfinished.sh} has entered, from format 10 on. */
    Site unpackUnfinished(Path folder) throws IOException {
        return unpack(commit + "-unfinished.zip", folder);
    }

    /** What {@code make-wrong.sh} has entered, for format 11 alone. */
    Site unpackWrong(Path folder) throws IOException {
        return unpack(commit + "-wrong.zip", folder);
    }

    /** What {@code make-numbers.sh} has entered, for format 17 alone. */
    Site unpackNumbers(Path folder) throws IOException {
        return unpack(commit + "-numbers.zip", folder);
    }

    /** What {@code make-ids.sh} has entered, from format 14 on. */
    Site unpackIds(Path folder) throws IOException {
        return unpack(commit + "-ids.zip", folder);
    }

    /** What {@code make-references.sh} has entered, for format 14 alone. */
    Site unpackReferences(Path folder) throws IOException {
        return unpack(commit + "-references.zip", folder);
    }

    /** What {@code make-office.sh} has entered, for format 14 alone. */
    Site unpackOffice(Path folder) throws IOException {
        return unpack(commit + "-office.zip", folder);
    }

    /** Gives the peers free ports. */
    private static Site unpack(String name, Path folder) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(EarlierRelease.class.getResourceAsStream("/formats/" + name))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path path = folder.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(zip, path);
                }
                if (path.endsWith("peer.toml")) {
                    Files.writeString(
                            path,
                            Pattern.compile(":\\d{4,5}")
                                    .matcher(Files.readString(path))
                                    .replaceAll(_ -> ":" + TestNetwork.freePort()));
                }
            }
        }
        return new Site(folder.resolve("network"), folder.resolve("data"));
    }
}
