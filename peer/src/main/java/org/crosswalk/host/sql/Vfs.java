package org.crosswalk.host.sql;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.NativeDB;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * A file system for SQLite that is its usual one for a single process, but for the reads and writes of a database and its log, which go through
 * {@link CheckedFiles}. The offsets are those of {@code sqlite3_vfs} and {@code sqlite3_io_methods} in {@code sqlite3.h}, where a pointer has 64 bits.
 */
@SuppressWarnings("restricted")
final class Vfs {
    static final int OK = 0;
    static final int CORRUPT = 11;
    static final int SHORT_READ = 522;

    private static final int IO_ERROR = 10;
    private static final int OPEN_DATABASE = 0x100;
    private static final int OPEN_LOG = 0x80000;

    private static final int VFS_BYTES = 168;
    private static final int VFS_NEXT = 16;
    private static final int VFS_NAME = 24;
    private static final int VFS_OPEN = 40;

    /** Version 2 of the methods has none that maps the file into memory, past the checks. */
    private static final int METHODS_VERSION = 2;

    private static final int METHODS_BYTES = 136;
    private static final int METHODS_CLOSE = 8;
    private static final int METHODS_READ = 16;
    private static final int METHODS_WRITE = 24;

    private static final FunctionDescriptor OPEN =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
    private static final FunctionDescriptor CLOSE = FunctionDescriptor.of(JAVA_INT, JAVA_LONG);
    private static final FunctionDescriptor TRANSFER =
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
    private static final MethodHandle CALL_OPEN = Linker.nativeLinker().downcallHandle(OPEN);
    private static final MethodHandle CALL_CLOSE = Linker.nativeLinker().downcallHandle(CLOSE);
    private static final MethodHandle CALL_TRANSFER = Linker.nativeLinker().downcallHandle(TRANSFER);

    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final String NAME = "checked";

    /** It keeps the index of the log in the heap. The default one maps a file for that, whose damage no checksum would find. */
    private static final String USUAL_NAME = "unix-excl";

    private static final ScopedValue<Checksums> OPENING = ScopedValue.newInstance();
    private static final Map<Long, OpenFile> FILES = new ConcurrentHashMap<>();

    /** For each table of the usual methods, a copy with the checked ones in it. */
    private static final Map<Long, Long> CHECKED_METHODS = new ConcurrentHashMap<>();

    private static long usual;

    /** Each returns one of SQLite's result codes. */
    interface File {
        int read(MemorySegment buffer, long offset);

        int write(MemorySegment buffer, long offset);
    }

    private record OpenFile(long usualMethods, File checked) {}

    private record UsualFile(long file, long methods) implements File {
        @Override
        public int read(MemorySegment buffer, long offset) {
            return transfer(METHODS_READ, buffer, offset);
        }

        @Override
        public int write(MemorySegment buffer, long offset) {
            return transfer(METHODS_WRITE, buffer, offset);
        }

        private int transfer(int method, MemorySegment buffer, long offset) {
            return guarded(() -> (int) CALL_TRANSFER.invokeExact(
                    function(methods, method), file, buffer.address(), (int) buffer.byteSize(), offset));
        }
    }

    private interface Call {
        int run() throws Throwable;
    }

    private Vfs() {}

    /** The opener is given this file system's name. It has to read the database, since only that makes SQLite open the log. */
    static SQLiteConnection connect(Checksums checksums, Opener opener) throws SQLException {
        register();
        return ScopedValue.where(OPENING, checksums).call(() -> opener.open(NAME));
    }

    interface Opener {
        SQLiteConnection open(String fileSystem) throws SQLException;
    }

    /**
     * The driver's library exports none of SQLite's functions, so this does what {@code sqlite3_vfs_register} would. The
     * default file system heads the list, and is the first field of a connection.
     */
    private static synchronized void register() throws SQLException {
        if (usual != 0) {
            return;
        }
        long first;
        try (SQLiteConnection any = new JDBC4Connection("jdbc:sqlite::memory:", ":memory:", new Properties())) {
            Field handle = NativeDB.class.getDeclaredField("pointer");
            handle.setAccessible(true);
            first = pointer(handle.getLong(any.getDatabase()), 0);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is another driver than Crosswalk was built with", e);
        }
        usual = LongStream.iterate(first, vfs -> vfs != 0, vfs -> pointer(vfs, VFS_NEXT))
                .filter(vfs -> MEMORY.getString(pointer(vfs, VFS_NAME)).equals(USUAL_NAME))
                .findFirst()
                .orElseThrow();
        MemorySegment checked = copy(usual, VFS_BYTES);
        checked.set(JAVA_LONG, VFS_NAME, Arena.global().allocateFrom(NAME).address());
        checked.set(JAVA_LONG, VFS_OPEN, callback("open", OPEN));
        memory(usual, VFS_BYTES).set(JAVA_LONG, VFS_NEXT, checked.address());
    }

    @SuppressWarnings("unused")
    private static int open(long self, long name, long file, int flags, long flagsOut) {
        return guarded(() -> {
            int result = (int) CALL_OPEN.invokeExact(function(usual, VFS_OPEN), usual, name, file, flags, flagsOut);
            if (result == OK && (flags & (OPEN_DATABASE | OPEN_LOG)) != 0) {
                long methods = pointer(file, 0);
                File plain = new UsualFile(file, methods);
                File checked = (flags & OPEN_LOG) != 0
                        ? new CheckedFiles.Log(plain, OPENING.get().ofLog)
                        : new CheckedFiles.Database(plain, OPENING.get().ofFile);
                FILES.put(file, new OpenFile(methods, checked));
                memory(file, Long.BYTES).set(JAVA_LONG, 0, CHECKED_METHODS.computeIfAbsent(methods, Vfs::checking));
            }
            return result;
        });
    }

    private static long checking(long usualMethods) {
        MemorySegment methods = copy(usualMethods, METHODS_BYTES);
        methods.set(JAVA_INT, 0, Math.min(METHODS_VERSION, methods.get(JAVA_INT, 0)));
        methods.set(JAVA_LONG, METHODS_CLOSE, callback("close", CLOSE));
        methods.set(JAVA_LONG, METHODS_READ, callback("read", TRANSFER));
        methods.set(JAVA_LONG, METHODS_WRITE, callback("write", TRANSFER));
        return methods.address();
    }

    @SuppressWarnings("unused")
    private static int close(long file) {
        return guarded(() -> (int) CALL_CLOSE.invokeExact(
                function(requireNonNull(FILES.remove(file)).usualMethods(), METHODS_CLOSE), file));
    }

    @SuppressWarnings("unused")
    private static int read(long file, long buffer, int bytes, long offset) {
        return guarded(() -> requireNonNull(FILES.get(file)).checked().read(memory(buffer, bytes), offset));
    }

    @SuppressWarnings("unused")
    private static int write(long file, long buffer, int bytes, long offset) {
        return guarded(() -> requireNonNull(FILES.get(file)).checked().write(memory(buffer, bytes), offset));
    }

    /** An exception that reached SQLite would end the process. */
    private static int guarded(Call call) {
        try {
            return call.run();
        } catch (Throwable e) {
            System.getLogger(Vfs.class.getName()).log(Level.WARNING, "a call from SQLite failed", e);
            return IO_ERROR;
        }
    }

    private static long callback(String method, FunctionDescriptor type) {
        try {
            MethodHandle target = MethodHandles.lookup().findStatic(Vfs.class, method, type.toMethodType());
            return Linker.nativeLinker()
                    .upcallStub(target, type, Arena.global())
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(method, e);
        }
    }

    private static MemorySegment copy(long struct, int bytes) {
        return Arena.global().allocate(bytes, Long.BYTES).copyFrom(memory(struct, bytes));
    }

    private static MemorySegment function(long struct, int offset) {
        return MemorySegment.ofAddress(pointer(struct, offset));
    }

    private static long pointer(long struct, int offset) {
        return MEMORY.get(JAVA_LONG, struct + offset);
    }

    private static MemorySegment memory(long address, int bytes) {
        return MEMORY.asSlice(address, bytes);
    }
}
