package org.crosswalk.host.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.host.credentials.PrivateFiles;

/** A backup is a zip file of a data folder's label and a copy of its store. The tables are made again from those. */
public final class Backups {
    private static final String STORE = "store/";
    private static final Pattern STORE_FILE = Pattern.compile(STORE + "\\w[\\w.-]*");

    private Backups() {}

    /** Writes the backup, and closes the stream only if it is whole. */
    public static void write(DataFolder data, Path storeCopy, OutputStream to) throws IOException {
        ZipOutputStream zip = new ZipOutputStream(to);
        // The store's files are compressed already.
        zip.setLevel(Deflater.NO_COMPRESSION);
        zip.putNextEntry(new ZipEntry(Label.FILE));
        Files.copy(data.path().resolve(Label.FILE), zip);
        for (Path file : files(storeCopy)) {
            zip.putNextEntry(new ZipEntry(STORE + file.getFileName()));
            Files.copy(file, zip);
        }
        zip.close();
    }

    /** Returns the name of the peer whose data a backup holds. It fails for a file that was cut short. */
    public static String peerOf(Path backup) throws IOException {
        return Label.read(new ByteArrayInputStream(labelOf(backup)), backup).peer();
    }

    private static byte[] labelOf(Path backup) throws IOException {
        try (ZipFile zip = new ZipFile(backup.toFile())) {
            ZipEntry label = zip.getEntry(Label.FILE);
            if (label == null || zip.getEntry(STORE + "CURRENT") == null) {
                throw new ZipException("it holds no store");
            }
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            extract(zip, label, bytes);
            return bytes.toByteArray();
        } catch (ZipException | EOFException e) {
            throw notABackup(backup, e);
        }
    }

    /** Fills a data folder that has no store. The store appears only once all of it has passed its checksums. */
    public static void restore(Path backup, Path folder) throws IOException {
        byte[] label = labelOf(backup);
        try (DataFolder data = DataFolder.open(folder, peerOf(backup))) {
            if (Files.exists(data.store())) {
                throw new IOException(folder + " holds data, which may be newer than the backup; move it away first");
            }
            Path draft = data.emptyScratch();
            try {
                unpack(backup, Files.createDirectory(draft));
                try (RocksStore store = RocksStore.open(draft)) {
                    store.verify();
                    DiskState.markRestored(store);
                }
                // It keeps its format, which tells the first start what to convert.
                PrivateFiles.write(folder.resolve(Label.FILE), file -> Files.write(file, label));
                Files.move(draft, data.store(), ATOMIC_MOVE);
                PrivateFiles.sync(folder);
            } catch (ZipException | EOFException | StoreException e) {
                throw notABackup(backup, e);
            } finally {
                data.emptyScratch();
            }
        }
    }

    private static void unpack(Path backup, Path folder) throws IOException {
        try (ZipFile zip = new ZipFile(backup.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                if (STORE_FILE.matcher(entry.getName()).matches()) {
                    Path file = folder.resolve(entry.getName().substring(STORE.length()));
                    try (OutputStream out = Files.newOutputStream(file)) {
                        extract(zip, entry, out);
                    }
                    PrivateFiles.sync(file);
                }
            }
        }
    }

    /** {@link ZipFile} checks no checksum itself. */
    private static void extract(ZipFile zip, ZipEntry entry, OutputStream to) throws IOException {
        CRC32 checksum = new CRC32();
        try (InputStream in = new CheckedInputStream(zip.getInputStream(entry), checksum)) {
            in.transferTo(to);
        }
        if (checksum.getValue() != entry.getCrc()) {
            throw new ZipException(entry.getName() + " is damaged");
        }
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    private static IOException notABackup(Path backup, Exception cause) {
        String reason = cause instanceof EOFException
                ? "it ends too soon"
                : Objects.requireNonNullElse(cause.getCause(), cause).getMessage();
        return new IOException(backup + " is not a whole backup: " + reason, cause);
    }
}
