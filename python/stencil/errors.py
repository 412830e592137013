"""What can go wrong. Each kind has the exit code that `stencil run` gives it."""


class Error(Exception):
    """Any of Stencil's errors."""

    exit_code = 1


class JobFailed(Error):
    """The job cannot go on, or was cancelled.

    The driver runs ahead of the workers, so this is raised by some later call. Its text names the
    kernel, the partition and the iteration.
    """


class BadInput(Error, ValueError):
    """The call is wrong, and has changed nothing."""

    exit_code = 2


class Refused(Error):
    """The cluster did not apply the request, and never will."""

    exit_code = 3


class OutcomeUnknown(Error):
    """The cluster stopped answering. Running the script again under the job's name is safe."""

    exit_code = 4
