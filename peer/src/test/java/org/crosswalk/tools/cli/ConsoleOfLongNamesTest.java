package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class ConsoleOfLongNamesTest extends AtTheOffice {
    @Test
    void namesThatBeginAlikeAreToldApartInTheGraph() {
        browser.driver.executeAsyncScript("""
                const node = peer => ({peer, detail: '', state: 'connected'});
                const names = ['university_of_north', 'university_of_applied_sciences_south'];
                const edges = names.map(target => ({source: 'hub', target, state: 'connected', title: ''}));
                import('/console/graph.js').then(({fan}) => {
                  document.body.append(fan(node('hub'), names.map(node), edges));
                  arguments[0]();
                });""");
        assertThat(browser.texts("text.left")).containsExactly("university_of_north", "university_of…sciences_south");
    }
}
