package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a browser that shows the three students of a registrar's office. */
abstract class AtTheOffice extends WithRegistry {
    @AutoClose
    Browser browser;

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/office");
    }

    @BeforeEach
    void signIn() throws IOException {
        registry.commit("office", """
                INSERT INTO student (id, name, email, born, active, fee) VALUES
                  (1, 'Ada Smith', 'ada@example.org', '2001-02-03', TRUE, 12.5),
                  (43, 'Cy O''Brien', 'a=b@example.org', NULL, NULL, NULL),
                  (4321, 'Åsa Smithson', NULL, NULL, FALSE, NULL)""");
        browser = new Browser();
        browser.signIn(registry, "office");
        browser.click("student");
        browser.awaitText("td", "Ada Smith");
    }
}
