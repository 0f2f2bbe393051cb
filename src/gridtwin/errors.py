"""Errors that are reported to users and carried across RPC and HTTP boundaries."""


class GridtwinError(Exception):
    """An operating error whose message names the cause. Any other exception is a bug."""

    code = "error"


class InvalidInputError(GridtwinError):
    """A file, configuration, request or message is invalid; a retry cannot succeed."""

    code = "invalid_input"


class NotFoundError(GridtwinError):
    """The named version, element or job does not exist."""

    code = "not_found"


class DataDeletedError(GridtwinError):
    """The data is older than the retention time, or an administrator has accepted its loss."""

    code = "deleted"
    EXPIRY_CAUSE = "are older than log.retention_s"

    @property
    def is_expiry(self) -> bool:
        """Whether retention has deleted the data. Only the message crosses an RPC boundary."""
        return self.EXPIRY_CAUSE in str(self)


class AuthenticationError(GridtwinError):
    """The credential is missing, invalid or revoked."""

    code = "unauthenticated"


class PermissionDeniedError(GridtwinError):
    """The credential is valid but does not permit the operation."""

    code = "permission_denied"


class HistoryChangedError(GridtwinError):
    """The cluster's data was erased after this client had connected, so its version numbers mean other content."""


class CentreChangedError(GridtwinError):
    """A client has used both centres of a pair, so it cannot tell whose version number, revision or ID it was given."""


class UnavailableError(GridtwinError):
    """The operation cannot be served now; the caller may retry after `retry_after_s`."""

    code = "unavailable"

    def __init__(self, message: str, retry_after_s: float = 0.1) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


def create_error(code: str, message: str, retry_after_s: float = 0.1) -> GridtwinError:
    """Reconstruct the error that a remote process reported with `code`."""
    if code == UnavailableError.code:
        return UnavailableError(message, retry_after_s)
    for error_type in (InvalidInputError, NotFoundError, DataDeletedError, AuthenticationError, PermissionDeniedError):
        if code == error_type.code:
            return error_type(message)
    return GridtwinError(message)
