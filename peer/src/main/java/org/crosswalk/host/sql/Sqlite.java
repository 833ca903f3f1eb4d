package org.crosswalk.host.sql;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.model.value.Value;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.jdbc4.JDBC4Connection;

/** The driver calls that the writer and the readers share. */
final class Sqlite {
    private Sqlite() {}

    /** A page that fails its checksum makes a statement of this connection throw, as SQLite does for a corrupt file. */
    static SQLiteConnection open(Path file, Checksums checksums, SQLiteConfig config, String... pragmas)
            throws SQLException {
        // As a URI, a folder with a question mark in its name is not taken for a list of options.
        String uri = file.toUri().toASCIIString();
        return Vfs.connect(checksums, fileSystem -> open(uri + "?vfs=" + fileSystem, config, pragmas));
    }

    private static SQLiteConnection open(String uri, SQLiteConfig config, String... pragmas) throws SQLException {
        SQLiteConnection connection = new JDBC4Connection("jdbc:sqlite:" + uri, uri, config.toProperties());
        try {
            for (String pragma : pragmas) {
                execute(connection, "PRAGMA " + pragma);
            }
            execute(connection, "PRAGMA schema_version");
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    static void update(PreparedStatement statement, List<Value> parameters) throws SQLException {
        int position = 1;
        for (Value value : parameters) {
            statement.setObject(position++, Cells.encode(value));
        }
        statement.executeUpdate();
    }

    /** Whether only a new file will help. */
    static boolean isDamage(Throwable failure) {
        return failure instanceof NoSuchFileException
                || (failure instanceof SQLException e
                        && switch (code(e)) {
                            case SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_CANTOPEN -> true;
                            default -> false;
                        });
    }

    /** SQLite's own words, which the driver puts in parentheses after a general description. */
    static String reason(SQLException failure) {
        return String.valueOf(failure.getMessage()).replaceFirst("^[^(]*\\((.*)\\)$", "$1");
    }

    static SQLiteErrorCode code(SQLException failure) {
        return SQLiteErrorCode.getErrorCode(failure.getErrorCode() & 0xff);
    }
}
