package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.ServerFixture.API_TOKEN;
import static dev.tuvalu.frontend.ServerFixture.BATCH;
import static dev.tuvalu.frontend.ServerFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.frontend.ServerFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenScopeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"read, 403, 403", "write, 200, 403", "admin, 200, 200", "'', 200, 200"})
    void permitsOnlyTheHttpCallsOfTheScope(String scope, int writeStatus, int adminStatus) throws Exception {
        try (ServerFixture fixture = startServer(scope)) {
            assertThat(fixture.getPath("/v1/status").statusCode()).isEqualTo(200);
            assertThat(fixture.postJson("/v1/rows", "{'feature': 'user', 'ids': [1]}")
                            .statusCode())
                    .isEqualTo(200);
            assertThat(fixture.postJson(
                                    "/v1/score", "{'user': 1, 'candidates': [{'clip': 2, 'author': 3, 'category': 4}]}")
                            .statusCode())
                    .isEqualTo(200);
            assertThat(fixture.postJson("/v1/events", BATCH).statusCode()).isEqualTo(writeStatus);
            assertThat(fixture.postJson("/v1/barrier", "{}").statusCode()).isEqualTo(writeStatus);
            assertThat(fixture.postJson("/v1/rows/delete", "{'batch_id': 'b', 'feature': 'user', 'ids': [1]}")
                            .statusCode())
                    .isEqualTo(adminStatus);
            assertThat(fixture.postJson("/v1/drain", "{}").statusCode()).isEqualTo(adminStatus);
        }
    }

    @Test
    void refusesEveryGrpcCallThatCopiesOrReplacesTheModelToAWriteToken() throws Exception {
        try (ServerFixture fixture = startServer("write")) {
            List<CompletableFuture<?>> calls = List.of(
                    fixture.grpc.exportShard(ExportShardRequest.getDefaultInstance()),
                    fixture.grpc.readSnapshotPart(SnapshotPartRequest.getDefaultInstance()),
                    fixture.grpc.readSnapshotSteps(SnapshotStepsRequest.getDefaultInstance()),
                    fixture.grpc.createCut(CreateCutRequest.getDefaultInstance()),
                    fixture.grpc.readFingerprints(ReadFingerprintsRequest.getDefaultInstance()),
                    fixture.grpc.restoreFingerprints(RestoreFingerprintsRequest.getDefaultInstance()),
                    fixture.grpc.restoreRows(RestoreRowsRequest.getDefaultInstance()),
                    fixture.grpc.updateSources(UpdateSourcesRequest.getDefaultInstance()),
                    fixture.grpc.sendOperation(SendOperationRequest.getDefaultInstance()),
                    fixture.grpc.deleteRows(DeleteRowsRequest.getDefaultInstance()));

            for (CompletableFuture<?> call : calls) {
                assertThatThrownBy(call::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                TuvaluException.class,
                                error -> assertThat(error.getCode()).hasToString("PERMISSION_DENIED"));
            }
            assertError(
                    fixture.postJson("/v1/drain", "{}"),
                    403,
                    "PERMISSION_DENIED",
                    "authorization: the API token has the scope write, and this call needs admin");
        }
    }

    @Test
    void refusesToStartWithAnUnknownScopeWithoutQuotingTheLine() {
        assertThatThrownBy(() -> startServer("readonly"))
                .hasMessageContainingAll("line 1", "unknown scope")
                .hasMessageNotContainingAny(API_TOKEN, "readonly");
    }

    private ServerFixture startServer(String scope) {
        Path tokenFile = directory.resolve("scoped-token");
        SecretFiles.writePrivateFile(tokenFile, API_TOKEN + " " + scope);
        return new ServerFixture(directory, Map.of("security.api_token_file", tokenFile.toString()));
    }
}
