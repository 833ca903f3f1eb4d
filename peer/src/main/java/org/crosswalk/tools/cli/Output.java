package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;

/** Standard output, whose failures must not pass unseen. */
final class Output {
    static final String FAILED = "standard output could not be written: its disk is full, or its reader has gone";

    private Output() {}

    /** A writer on {@link System#out} is never told of a failure. */
    static PrintWriter standard() {
        return new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    }

    /** Flushes, and throws unless everything so far was written. */
    static void require(PrintWriter out) throws IOException {
        if (out.checkError()) {
            throw new IOException(FAILED);
        }
    }
}
