package dev.tidelock.bench;

import com.fasterxml.jackson.databind.JsonNode;

/** The result of a run, with the fields that docs/workloads.md lists. */
public record Report(JsonNode fields) {
    /** The report as one line. */
    public String json() {
        return fields.toString();
    }

    /** 0 for one part of a run, which cannot be judged until it is merged. */
    public long violations() {
        return fields.path("violations").asLong();
    }

    public boolean held() {
        return fields.path("held").asBoolean();
    }
}
