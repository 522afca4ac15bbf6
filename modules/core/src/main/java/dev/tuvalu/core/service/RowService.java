package dev.tuvalu.core.service;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import java.util.concurrent.CompletableFuture;

/** Reads committed rows. Requests have been validated against the schema. */
public interface RowService {
    CompletableFuture<RowsResponse> getRows(RowsRequest request);
}
