package org.crosswalk.tools.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import java.net.URL;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/** Where a database is, and how to sign in to it, in the forms that psql takes. */
public final class Database {
    private static final Pattern URL = Pattern.compile("postgres(?:ql)?://(?:(?<user>[^/?]*)@)?"
            + "(?<host>[\\w.-]+|\\[[\\p{XDigit}:.]+])(?<port>:[0-9]{1,5})?/(?<name>[^/?]+)(?:\\?(?<options>.+))?");

    /** The driver has many more, some of which load classes or write files. */
    private static final List<String> OPTIONS = List.of("sslmode", "sslrootcert", "sslcert", "sslkey");

    private static final String SILENCE_SECONDS = "120";

    private final String place;
    private final String name;
    private final Properties properties = new Properties();

    /** The driver itself looks in {@code .pgpass} if the environment has no password. */
    public Database(String url, Map<String, String> environment) {
        Matcher parts = URL.matcher(url);
        // The URL is not repeated, since it may have a password.
        if (!parts.matches()) {
            throw new IllegalArgumentException("the URL must be such as postgresql://user@host:5432/database");
        }
        String user = parts.group("user");
        if (user != null && user.contains(":")) {
            throw new IllegalArgumentException(
                    "others could see a password in the URL; put it in PGPASSWORD or in ~/.pgpass");
        }
        String port = Objects.requireNonNullElse(Strings.emptyToNull(environment.get("PGPORT")), "5432");
        if (parts.group("port") == null && !port.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException("PGPORT must be the number of a port");
        }
        place = parts.group("host") + Objects.requireNonNullElse(parts.group("port"), ":" + port);
        name = decoded(parts.group("name"));
        for (String setting : List.of("user", "password")) {
            inherit(setting, environment);
        }
        OPTIONS.forEach(option -> inherit(option, environment));
        if (user != null) {
            properties.setProperty("user", decoded(user));
        }
        if (parts.group("options") != null) {
            Pattern.compile("&").splitAsStream(parts.group("options")).forEach(this::setOption);
        }
        properties.setProperty("ApplicationName", "crosswalk");
        properties.setProperty("socketTimeout", SILENCE_SECONDS);
    }

    private void inherit(String setting, Map<String, String> environment) {
        String value = environment.getOrDefault("PG" + setting.toUpperCase(Locale.ROOT), "");
        if (!value.isEmpty()) {
            properties.setProperty(setting, value);
        }
    }

    private void setOption(String option) {
        String[] pair = option.split("=", 2);
        if (pair.length < 2 || !OPTIONS.contains(pair[0])) {
            throw new IllegalArgumentException("the URL may have only the options " + String.join(", ", OPTIONS));
        }
        properties.setProperty(pair[0], decoded(pair[1]));
    }

    /** A plus is a space only in a form. */
    private static String decoded(String part) {
        return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
    }

    Connection connect() throws SQLException {
        return connect(Map.of());
    }

    /**
     * For a session that changes its settings, which a pool would pass on to the applications. A pool lends its server processes to many
     * clients, and so greets each with a process id that it has made up.
     */
    Connection connectDirectly(Map<String, String> driverOptions) throws SQLException {
        Connection connection = connect(driverOptions);
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT pg_backend_pid()")) {
            if (!row.next()
                    || row.getInt(1) != connection.unwrap(PGConnection.class).getBackendPID()) {
                throw new IllegalArgumentException(
                        place
                                + " is a pool such as PgBouncer, which would pass the settings of attach on to your applications; give the host and port of PostgreSQL itself");
            }
            return connection;
        } catch (SQLException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    Connection connect(Map<String, String> driverOptions) throws SQLException {
        Properties all = new Properties();
        all.putAll(properties);
        all.putAll(driverOptions);
        Connection connection =
                new Driver().connect("jdbc:postgresql://" + place + "/" + URLEncoder.encode(name, UTF_8), all);
        if (connection == null) {
            throw new SQLException("that is not a host and a port");
        }
        return connection;
    }

    @Override
    public String toString() {
        return name + " at " + place;
    }
}
