package org.crosswalk.tools.demo;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Copies the example network, giving each address the first free port from the one that the example names. */
final class Example {
    private static final Pattern PORT = Pattern.compile("(?<=\"127\\.0\\.0\\.1:)\\d+");
    private static final int LAST_PORT = 65_535;

    /** No two of the example's ports are this far apart or a multiple of it, so no two searches meet. */
    private static final int STRIDE = 7;

    private Example() {}

    static void copy(Path example, Path network) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(example)) {
            // The example may have been run in place, and its credentials are not ours to share.
            files = paths.filter(path -> Files.isRegularFile(path) && !path.startsWith(example.resolve("secrets")))
                    .toList();
        }
        for (Path file : files) {
            Path copy = network.resolve(example.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.writeString(copy, withFreePorts(Files.readString(file)));
        }
    }

    private static String withFreePorts(String text) throws IOException {
        StringBuilder changed = new StringBuilder();
        Matcher port = PORT.matcher(text);
        while (port.find()) {
            port.appendReplacement(changed, Integer.toString(freePort(Integer.parseInt(port.group()))));
        }
        return port.appendTail(changed).toString();
    }

    private static int freePort(int wished) throws IOException {
        for (int port = wished; port <= LAST_PORT; port += STRIDE) {
            try (ServerSocket probe = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
                return probe.getLocalPort();
            } catch (BindException _) {
                // It is taken.
            }
        }
        throw new IOException("no port from " + wished + " on is free");
    }
}
