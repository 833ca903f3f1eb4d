package org.crosswalk.host.process;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.temporal.ChronoUnit;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** A peer logs to standard error, one line for each event. */
public final class Logs extends Formatter {
    private Logs() {}

    public static void start() {
        LogManager.getLogManager().reset();
        ConsoleHandler handler = new ConsoleHandler();
        handler.setFormatter(new Logs());
        Logger.getLogger("").addHandler(handler);
    }

    @Override
    public String format(LogRecord event) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        // A message may quote a stranger, who must not be able to forge a line.
        String message = String.valueOf(formatMessage(event)).replaceAll("\\p{Cntrl}", " ");
        out.println(event.getInstant().truncatedTo(ChronoUnit.MILLIS) + " " + event.getLevel() + " "
                + event.getLoggerName() + ": " + message);
        if (event.getThrown() != null) {
            event.getThrown().printStackTrace(out);
        }
        return text.toString();
    }
}
