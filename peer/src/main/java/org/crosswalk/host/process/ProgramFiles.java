package org.crosswalk.host.process;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Where this copy of Crosswalk keeps its things, and how it starts another JVM of its own. */
final class ProgramFiles {
    static final String MAIN_CLASS = "org.crosswalk.tools.cli.Main";

    static final String PEER_OPTIONS = "bin/peer.jvmargs";

    private ProgramFiles() {}

    /** A folder for files that can be made again. */
    static Path cache() {
        String base = System.getenv("XDG_CACHE_HOME");
        return (base == null || base.isEmpty() ? Path.of(System.getProperty("user.home"), ".cache") : Path.of(base))
                .resolve("crosswalk")
                .toAbsolutePath();
    }

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** For a JVM that begins elsewhere. The command line lies above this package, which can only name it. */
    static void runMain(String[] arguments) throws ReflectiveOperationException {
        Class.forName(MAIN_CLASS).getMethod("main", String[].class).invoke(null, (Object) arguments);
    }

    static String classPath() {
        return System.getProperty("java.class.path");
    }

    /** The options of a peer's JVM. The user's come last, so that they win. */
    static List<String> peerOptions() throws IOException {
        List<String> options = new ArrayList<>(List.of("@" + home().resolve(PEER_OPTIONS)));
        options.addAll(NativeLibraries.jvmOptions());
        Pattern.compile("\\s+")
                .splitAsStream(System.getenv().getOrDefault("CROSSWALK_JAVA_OPTS", ""))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
        return options;
    }

    /** The jar or folder that has this code. */
    static Path code() throws IOException {
        try {
            return Path.of(ProgramFiles.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }

    /** The checkout or release that this code runs from. */
    static Path home() throws IOException {
        Path code = code();
        for (Path folder = code; folder != null; folder = folder.getParent()) {
            if (Files.exists(folder.resolve(PEER_OPTIONS))) {
                return folder;
            }
        }
        throw new IOException("there is no " + PEER_OPTIONS + " in any folder above " + code);
    }
}
