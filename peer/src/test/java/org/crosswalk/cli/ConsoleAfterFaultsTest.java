package org.crosswalk.cli;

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
}
