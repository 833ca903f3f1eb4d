package org.crosswalk.host.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A name under which RocksDB finds a folder, for as long as this is open. RocksDB gets a path in JNI's variant of UTF-8, which names
 * another folder if the path has a character beyond U+FFFF, or one that the locale spells otherwise. Such a folder is opened here
 * instead, and named by its descriptor.
 */
@SuppressWarnings("restricted")
final class NativePath implements AutoCloseable {
    private static final Charset OF_FILE_NAMES = Charset.forName(System.getProperty("sun.jnu.encoding"), UTF_8);
    private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
    private static final int READ_ONLY = 0;
    private static final int NONE = -1;

    private final Path folder;
    private int descriptor = NONE;

    NativePath(Path folder) throws IOException {
        this.folder = folder;
        String name = folder.toString();
        if (name.codePoints().allMatch(Character::isBmpCodePoint)
                && Arrays.equals(name.getBytes(OF_FILE_NAMES), name.getBytes(UTF_8))) {
            return;
        }
        if (!Files.isDirectory(DESCRIPTORS)) {
            throw new IOException("on this system, the path of a data folder cannot have all the letters of " + folder);
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(JAVA_BYTE, (name + '\0').getBytes(OF_FILE_NAMES));
            descriptor = call("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), path, READ_ONLY);
        }
        if (descriptor == NONE) {
            throw new IOException("cannot open " + folder);
        }
    }

    Path path() {
        return descriptor == NONE ? folder : DESCRIPTORS.resolve(String.valueOf(descriptor));
    }

    @Override
    public void close() {
        if (descriptor != NONE) {
            call("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            descriptor = NONE;
        }
    }

    private static int call(String function, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
        try {
            return (int) handle.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + function, e);
        }
    }
}
