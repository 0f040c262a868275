"""What can go wrong with a whole call. A bad reading raises nothing: it gets a verdict."""


class GroveError(Exception):
    """The base of this package's errors, and a mistake in setting up."""


class Unavailable(GroveError):
    """No relay or replica answered in time."""


class ApiError(GroveError):
    """A replica refused a request, and the others would too."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status
