package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.crosswalk.host.client.Addresses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;

@Timeout(180)
class ConsoleTest extends WithRegistry {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Test
    void thePagesNeedNoTokenAndAllDataDoes() throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(status(http, "/")).isEqualTo(200);
            assertThat(status(http, "/console/main.js")).isEqualTo(200);
            assertThat(status(http, "/console/absent.js")).isEqualTo(404);
            assertThat(status(http, "/console/%2e%2e/org/crosswalk/tools/cli/Main.class"))
                    .isEqualTo(404);
            assertThat(status(http, "/v1/network")).isEqualTo(401);
        }
    }

    @Test
    void rowsAreAddedEditedAndDeletedWithAllTheirDigits() throws IOException {
        try (Browser browser = new Browser()) {
            browser.driver.get(uri("north", "/").toString());
            browser.type("input", "wrong\n");
            browser.awaitText(".problem", "not this peer’s token");
            browser.signIn(registry, "north");
            browser.click("account");
            browser.click("Add a row");
            browser.type("[name=number]", "100000000000000000000000000001");
            browser.type("[name=amount]", "1,5\n");
            browser.awaitText("dialog .problem", "amount takes a number");
            browser.screenshot("editor");
            browser.type("[name=amount]", "12345678901234567890.5\n");
            browser.awaitText("td", "12345678901234567890.50000000");
            browser.click("Edit");
            browser.type("[name=rate]", "0.25\n");
            browser.awaitText("td", "0.25");
            assertThat(registry.rows("north", "SELECT * FROM account"))
                    .containsExactly("100000000000000000000000000001,12345678901234567890.50000000,0.25");

            browser.click("Edit");
            browser.click("Delete");
            browser.awaitQuestion().accept();
            browser.awaitText(".note", "No rows");
            browser.click("Undo");
            browser.awaitText("td", "0.25");
        }
    }

    @Test
    void derivedRowsTheirRoutesHoldsAndLinksAreShown() throws IOException {
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            enrol(1, MARKUP);
            browser.awaitText("td.derived", MARKUP);
            browser.awaitText("td .placeholder", "?");
            assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
            browser.click("Edit");
            browser.type("[name=name]", "Ada\n");
            browser.awaitText("td.contested", "Ada");
            browser.screenshot("rows");

            browser.click("Why?");
            browser.awaitText(".tree .way", "visitors");
            browser.awaitText(".tree .entry", "Entered at north");
            browser.awaitText("td", MARKUP);
            browser.awaitText(".history li", MARKUP + " → Ada");
            browser.screenshot("why");

            browser.click("Conflicts");
            browser.awaitText("td", "replaced it");
            browser.screenshot("conflicts");
            browser.click("Undo");
            browser.awaitText(".note", "None found");
            assertThat(registry.rows("south", "SELECT name FROM visitor")).containsExactly(MARKUP);

            enrol(2, "Nobody");
            browser.click("Holds");
            browser.awaitText("td", "north corrects the value");
            browser.screenshot("holds");

            browser.click("Network");
            browser.awaitText("svg .node.connected", "north");
            browser.click("Work offline");
            browser.awaitText("header.offline", "Offline");
            browser.awaitText("svg .node.cut", "north");
            browser.screenshot("offline");
            enrol(3, "Cy");
            browser.click("Work offline");
            browser.click("visitor");
            browser.awaitText("td", "Cy");
            browser.type("[type=search]", "id > 5\n");
            browser.awaitText(".note", "No rows");
        }
    }

    private void enrol(int id, String name) {
        registry.ok(
                "sql", "north", "INSERT INTO student (id, name, faculty) VALUES (" + id + ", '" + name + "', 'Law')");
    }

    private int status(HttpClient http, String path) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(uri("north", path)).build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private URI uri(String peer, String path) {
        return Addresses.apiUri(registry.network.peer(peer)).resolve(path);
    }
}
