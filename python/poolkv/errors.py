"""What a call can raise. A key without a value is not an error."""


class Error(Exception):
    """The base of them all. The message says what is wrong, and what to do about it."""


class Retry(Error):
    """A read has no safe answer now."""


class Refused(Error):
    """The write did not and will not take effect."""


class OutcomeUnknown(Error):
    """The write timed out, and may yet take effect."""


class InvalidArgument(Error, ValueError):
    """The message names the argument and its limit."""


class SystemFailure(Error, OSError):
    """The operating system said no: a missing socket, say."""
