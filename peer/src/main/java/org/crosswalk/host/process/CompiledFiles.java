package org.crosswalk.host.process;

import static java.nio.channels.FileChannel.MapMode.READ_ONLY;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.crosswalk.host.archive.ArchiveReader;
import org.crosswalk.host.archive.ArchiveWriter;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * The folder in which a network keeps {@link Compiled} definitions, so that a peer maps one, and loads only what concerns it. Each can be made
 * again, so one that is missing, damaged or cannot be written only costs time.
 *
 * <p>A file's name is a hash of the version and of this build, and then its checksum. So no copying of folders puts other bytes under a
 * name that a peer has mapped.
 */
record CompiledFiles(Path folder) {
    private static final int WORTH_MAPPING_BYTES = 1 << 20;
    private static final Supplier<String> BUILD = Suppliers.memoize(CompiledFiles::build);

    /** Makes a definition from its files. */
    interface Compiler {
        Compiled compile() throws IOException;
    }

    Optional<Compiled> find(String version) {
        try {
            for (Path file : filesOf(version)) {
                if (file.toString().endsWith("-" + checksum(MoreFiles.asByteSource(file)))) {
                    return Optional.of(new ArchiveReader(bytesOf(file)).root(Compiled.class));
                }
            }
        } catch (IOException _) {
            // It is as good as missing.
        }
        return Optional.empty();
    }

    /** A small file is cheaper to read, and a mapping keeps its disk in use until it is collected. */
    private static ByteBuffer bytesOf(Path file) throws IOException {
        try (FileChannel in = FileChannel.open(file)) {
            return in.size() < WORTH_MAPPING_BYTES
                    ? ByteBuffer.wrap(Files.readAllBytes(file))
                    : in.map(READ_ONLY, 0, in.size());
        }
    }

    /** Of the processes that miss it at one time, one makes it. */
    Compiled findOrMake(String version, Compiler compiler) throws IOException {
        if (find(version).orElse(null) instanceof Compiled found) {
            return found;
        }
        try {
            return PrivateFiles.underLock(
                    PrivateFiles.createSharedFolder(folder),
                    () -> find(version).orElse(null) instanceof Compiled found ? found : keep(compiler.compile()));
        } catch (IOException _) {
            return compiler.compile();
        }
    }

    private Compiled keep(Compiled made) throws IOException {
        byte[] bytes = ArchiveWriter.write(made);
        Files.writeString(folder.resolve(".gitignore"), "*\n");
        AppliedFile.writeShared(
                folder.resolve(prefix(made.version()) + checksum(ByteSource.wrap(bytes))),
                draft -> Files.write(draft, bytes));
        return find(made.version()).orElse(made);
    }

    /** Spares another folder the compiling. */
    void copyTo(CompiledFiles other, String version) throws IOException {
        for (Path file : filesOf(version)) {
            Files.copy(file, PrivateFiles.createSharedFolder(other.folder).resolve(file.getFileName()));
        }
    }

    /** A peer that has mapped one of the others goes on reading it. */
    void keepOnly(Collection<String> versions) throws IOException {
        List<String> kept = versions.stream().map(CompiledFiles::prefix).toList();
        for (Path file : Files.isWritable(folder) ? files() : List.<Path>of()) {
            if (kept.stream().noneMatch(file.getFileName().toString()::startsWith)) {
                Files.deleteIfExists(file);
            }
        }
    }

    private List<Path> filesOf(String version) throws IOException {
        String prefix = prefix(version);
        return files().stream()
                .filter(file -> file.getFileName().toString().startsWith(prefix))
                .toList();
    }

    private List<Path> files() throws IOException {
        return Files.isDirectory(folder) && Files.isReadable(folder)
                ? MoreFiles.listFiles(folder).stream()
                        .filter(file -> !file.getFileName().toString().startsWith("."))
                        .toList()
                : List.of();
    }

    private static String prefix(String version) {
        return Hashing.farmHashFingerprint64().hashString(BUILD.get() + " " + version, UTF_8) + "-";
    }

    private static String checksum(ByteSource bytes) throws IOException {
        return bytes.hash(Hashing.crc32()).toString();
    }

    /** The same on each machine that has this jar. Loose classes, as in tests, go by their folder's time. */
    private static String build() {
        try {
            Path code = ProgramFiles.code();
            return Files.isRegularFile(code)
                    ? checksum(MoreFiles.asByteSource(code))
                    : Files.getLastModifiedTime(code).toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
