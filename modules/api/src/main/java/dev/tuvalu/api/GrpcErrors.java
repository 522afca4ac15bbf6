package dev.tuvalu.api;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;

/** Converts between error codes and gRPC statuses. Several codes share a status, so a trailer carries the code. */
public final class GrpcErrors {
    public static final Metadata.Key<String> ERROR_CODE_KEY =
            Metadata.Key.of("tuvalu-error-code", Metadata.ASCII_STRING_MARSHALLER);

    private GrpcErrors() {}

    public static Status toStatus(TuvaluException error) {
        Status status = switch (error.getCode()) {
            case INVALID_ARGUMENT, TOO_LARGE -> Status.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case STALE, UNAVAILABLE -> Status.UNAVAILABLE;
            case INTERNAL -> Status.INTERNAL;
            case DATA_LOSS -> Status.DATA_LOSS;
        };
        return status.withDescription(error.getMessage());
    }

    public static Metadata createTrailers(TuvaluException error) {
        var trailers = new Metadata();
        trailers.put(ERROR_CODE_KEY, error.getCode().name());
        return trailers;
    }

    /** Converts a failed call. A status without the trailer comes from the transport or from a proxy. */
    public static TuvaluException toTuvaluException(Status status, Metadata trailers) {
        String codeName = trailers.get(ERROR_CODE_KEY);
        ErrorCode code = Enums.getIfPresent(ErrorCode.class, Objects.requireNonNullElse(codeName, ""))
                .or(toErrorCode(status.getCode()));
        String description = Objects.requireNonNullElse(status.getDescription(), "no description");
        Throwable cause = status.getCause();
        if (cause != null) {
            // gRPC describes a refused connection and an untrusted certificate alike, as "io exception".
            description = description.lines().findFirst().orElse("") + " ("
                    + Throwables.getRootCause(cause).getMessage() + ")";
        }
        return new TuvaluException(code, codeName == null ? status.getCode() + ": " + description : description, cause);
    }

    private static ErrorCode toErrorCode(Status.Code code) {
        return switch (code) {
            case INVALID_ARGUMENT, UNIMPLEMENTED -> ErrorCode.INVALID_ARGUMENT;
            case UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
            case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
            case RESOURCE_EXHAUSTED -> ErrorCode.OVERLOADED;
            // gRPC reports a closed connection or a reset stream as UNAVAILABLE, CANCELLED, INTERNAL or UNKNOWN.
            default -> ErrorCode.UNAVAILABLE;
        };
    }
}
