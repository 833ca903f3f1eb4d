package org.crosswalk.tools.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.credentials.PrivateFiles;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A file that a user has named for a command's result. It appears only when it is whole, so a failure leaves an older one as it was. */
final class OutputFile {
    private OutputFile() {}

    /** A path forgets the slash at its end, so this looks at what was typed. */
    static final class Name implements ITypeConverter<Path> {
        @Override
        public Path convert(String typed) {
            if (typed.equals("-") || typed.endsWith("/")) {
                throw new TypeConversionException("'" + typed + "' is not the name of a file; give one"
                        + (typed.equals("-") ? ", or for an export to standard output none" : " in that folder"));
            }
            return Path.of(typed);
        }
    }

    /** A finished draft takes the file's name, which would put it in the place of a link, a pipe or a device, and not into it. */
    static void write(Path file, PrivateFiles.Content content) throws IOException {
        if (Files.isSymbolicLink(file)) {
            throw new IOException(
                    "%s is not a plain file but a link to %s, so nothing was written; name the file itself"
                            .formatted(file, Files.readSymbolicLink(file)));
        }
        if (Files.exists(file) && !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            throw new IOException(file + " is not a plain file, so nothing was written");
        }
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || !Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        PrivateFiles.write(file, draft -> {
            draft.toFile().deleteOnExit();
            content.fill(draft);
        });
    }
}
