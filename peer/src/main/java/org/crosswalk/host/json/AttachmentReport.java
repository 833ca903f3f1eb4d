package org.crosswalk.host.json;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import org.jspecify.annotations.Nullable;

/**
 * How {@code attach} is doing. A lag is the time since one side last had all of the other's changes, but for those that are held.
 *
 * @param problem why nothing is exchanged
 */
public record AttachmentReport(
        long sendingLagSeconds,
        long arrivalLagSeconds,
        long held,
        long orphaned,
        @Nullable String problem) {
    public static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    public String inWords() {
        return "PostgreSQL: %d s to send, %d s to arrive".formatted(sendingLagSeconds, arrivalLagSeconds)
                + (held > 0 ? ", " + held + " in crosswalk.held" : "")
                + (orphaned > 0 ? ", " + orphaned + " in crosswalk.orphaned" : "")
                + (problem == null ? "" : ", STOPPED: " + problem.replaceAll("[\\s\\p{Cc}]+", " "));
    }
}
