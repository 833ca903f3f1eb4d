package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the console does when its requests go wrong on their way. */
@Timeout(240)
class ConsoleAfterFaultsTest extends AtTheOffice {
    @Test
    void aProxysAnswerLeavesASaveInDoubt() {
        browser.click("Edit");
        for (String body : new String[] {"Bad Gateway", "{\"error\": \"upstream\"}"}) {
            browser.intercept("/v1/transactions", "await send(); return new Response('" + body + "', {status: 502});");
            browser.type("[name=fee]", "4\n");
            browser.awaitText("dialog .problem", "It is not known");
        }
        browser.intercept("/v1/transactions", "");
        browser.type("[name=fee]", "12.50\n");
        browser.awaitText("dialog .problem", "Your first try was saved after all");
    }

    @Test
    void aGrandchildInPlaceOfAnotherIsNotDeletedUnasked() {
        addAppeal();
        browser.intercept("/v1/transactions", "await new Promise(go => window.go = go);");
        browser.click("Edit");
        delete();
        browser.driver.executeAsyncScript("const wait = () => window.go ? arguments[0]() : setTimeout(wait); wait()");
        registry.commit("office", "DELETE FROM appeal; INSERT INTO appeal (student, course) VALUES (1, 1)");
        browser.driver.executeScript("go()");
        browser.awaitText("dialog .problem", "those that refer to it have changed");
        assertThat(registry.rows("office", "SELECT count(*) FROM appeal")).containsExactly("1");

        browser.intercept("/v1/transactions", "");
        browser.clickOn("dialog [type=checkbox]");
        delete();
        browser.awaitText(".note", "Deleted as");
        assertThat(registry.rows("office", "SELECT count(*) FROM appeal")).containsExactly("0");
    }

    @Test
    void norIsALateGrandchildOfVeryManyChildren() {
        registry.commit("office", """
                INSERT INTO course WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2500)
                SELECT i, 'C' || i FROM n;
                INSERT INTO exam SELECT 1, id, 5 FROM course""");
        browser.intercept("/v1/transactions", "await new Promise(go => window.go = go);");
        browser.click("Edit");
        delete();
        browser.driver.executeAsyncScript("const wait = () => window.go ? arguments[0]() : setTimeout(wait); wait()");
        registry.commit("office", "INSERT INTO appeal (student, course) VALUES (1, 2400)");
        browser.driver.executeScript("go()");
        browser.awaitText("dialog .problem", "those that refer to it have changed");

        browser.intercept("/v1/transactions", "");
        browser.clickOn("dialog [type=checkbox]");
        browser.click("Delete");
        assertThat(browser.awaitQuestion().getText()).contains("2,500 rows of exam and 1 row of appeal");
        browser.awaitQuestion().accept();
        browser.awaitText(".note", "Deleted as");
        assertThat(registry.rows("office", "SELECT count(*) FROM exam")).containsExactly("0");
    }

    @Test
    void aDeleteInDoubtIsRepeatedAlthoughItsChildrenHaveGone() {
        addAppeal();
        browser.intercept("/v1/transactions", "await send(); throw new Error();");
        browser.click("Edit");
        delete();
        browser.awaitText("dialog .problem", "It is not known");
        browser.intercept("/v1/transactions", "");
        delete();
        browser.awaitText(".note", "Deleted as");
    }

    @Test
    void aLoadThatHasHungIsTriedAgainAtOnce() {
        browser.intercept("/v1/query", """
                window.fetch = plain;
                const now = performance.now.bind(performance);
                performance.now = () => now() + 90_000;
                throw new Error();""");
        registry.commit("office", "UPDATE student SET name = 'Ada Jones' WHERE id = 1");
        browser.awaitText("td", "Ada Jones");
    }

    private void addAppeal() {
        registry.commit("office", """
                INSERT INTO course VALUES (1, 'LAW1');
                INSERT INTO exam VALUES (1, 1, 7);
                INSERT INTO appeal (student, course) VALUES (1, 1)""");
    }

    private void delete() {
        browser.click("Delete");
        browser.awaitQuestion().accept();
    }
}
