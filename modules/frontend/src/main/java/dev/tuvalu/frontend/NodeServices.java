package dev.tuvalu.frontend;

import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.core.service.ScoringService;
import org.jspecify.annotations.Nullable;

/** The services of one node. A service that the node's role does not offer is null. */
public record NodeServices(
        AdminService admin,
        @Nullable IngestService ingest,
        @Nullable ScoringService scoring,
        @Nullable RowService rows) {}
