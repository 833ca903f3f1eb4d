package org.crosswalk.host.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.JarEntry;
import net.jpountz.util.Native;
import org.crosswalk.host.credentials.PrivateFiles;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * Loads the native code of RocksDB, SQLite and LZ4 from one copy in the user's cache. Left to themselves they unpack a copy
 * for each process, which no other can share in memory, and which stays behind when the process is killed.
 */
public final class NativeLibraries {
    private static final String SQLITE_FOLDER = "org.sqlite.lib.path";

    private static boolean loaded;

    private NativeLibraries() {}

    public static synchronized void load() throws IOException {
        if (loaded) {
            return;
        }
        // RocksDB looks in a folder for another name than the one that it has in its jar.
        Path rocks = unpack(
                "/" + Environment.getJniLibraryFileName("rocksdb"), Environment.getJniLibraryFileName("rocksdbjni"));
        RocksDB.loadLibrary(List.of(rocks.toString()));
        if (System.getProperty(SQLITE_FOLDER) == null) {
            System.setProperty(SQLITE_FOLDER, unpackSqlite().toString());
        }
        loadLz4();
        // Netty's own choice is the temporary folder, from which many servers let no code run.
        System.getProperties()
                .putIfAbsent("io.netty.native.workdir", ProgramFiles.cache().toString());
        loaded = true;
    }

    /** Its library looks only in a path that is fixed when the JVM starts, and has no call to be told of another copy. */
    private static void loadLz4() throws IOException {
        String os = PlatformDependent.normalizedOs();
        String name = System.mapLibraryName("lz4-java");
        String inJar = "/net/jpountz/util/%s/%s/%s"
                .formatted(os.equals("osx") ? "darwin" : os, System.getProperty("os.arch"), name);
        System.load(unpack(inJar, name).resolve(name).toAbsolutePath().toString());
        try {
            MethodHandles.privateLookupIn(Native.class, MethodHandles.lookup())
                    .findStaticVarHandle(Native.class, "loaded", boolean.class)
                    .setVolatile(true);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of lz4-java notes otherwise that it is loaded", e);
        }
    }

    /**
     * Options that spare another JVM some of this work. BoringSSL can be shared only in this way; otherwise
     * its library unpacks it for the process, and deletes the file.
     */
    static List<String> jvmOptions() throws IOException {
        String os = PlatformDependent.normalizedOs();
        String tls = "libnetty_tcnative_" + os + "_" + PlatformDependent.normalizedArch()
                + (os.equals("osx") ? ".jnilib" : ".so");
        return List.of(
                "-D" + SQLITE_FOLDER + "=" + unpackSqlite(),
                "-Djava.library.path=" + unpack("/META-INF/native/" + tls, tls));
    }

    private static Path unpackSqlite() throws IOException {
        String name = LibraryLoaderUtil.getNativeLibName();
        return unpack(LibraryLoaderUtil.getNativeLibResourcePath() + "/" + name, name);
    }

    /** Returns the folder that holds the resource under this name. The folder's name changes with the content. */
    private static synchronized Path unpack(String resource, String name) throws IOException {
        URL url = NativeLibraries.class.getResource(resource);
        if (url == null) {
            throw new IOException("this platform is not supported: there is no " + resource + " for it");
        }
        JarEntry entry = ((JarURLConnection) url.openConnection()).getJarEntry();
        Path folder = ProgramFiles.cache().resolve("native-" + Long.toHexString(entry.getCrc()));
        Path file = folder.resolve(name);
        if (isWhole(file, entry)) {
            return folder;
        }
        try (FileChannel lock =
                FileChannel.open(PrivateFiles.createFolder(folder).resolve("lock"), CREATE, WRITE)) {
            lock.lock();
            if (!isWhole(file, entry)) {
                Path draft = folder.resolve("draft");
                try (InputStream in = url.openStream()) {
                    Files.copy(in, draft, StandardCopyOption.REPLACE_EXISTING);
                }
                PrivateFiles.sync(draft);
                Files.move(draft, file, ATOMIC_MOVE);
            }
        }
        return folder;
    }

    private static boolean isWhole(Path file, JarEntry entry) throws IOException {
        return Files.exists(file) && Files.size(file) == entry.getSize();
    }
}
