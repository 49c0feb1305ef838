"""What the client raises when a request is rejected or cannot be made."""

import enum

from tidelock import _ports_pb2 as wire


class Code(enum.Enum):
    """What went wrong."""

    BAD_REQUEST = enum.auto()
    UNAUTHENTICATED = enum.auto()
    FORBIDDEN = enum.auto()
    NOT_FOUND = enum.auto()
    WRONG_DIRECTION = enum.auto()
    GONE = enum.auto()
    """The seq is at or below the client's done."""
    CONFLICT = enum.auto()
    """The seq was used with another value."""
    TOO_LARGE = enum.auto()
    TOO_MANY = enum.auto()
    SUPERSEDED = enum.auto()
    """Another session resumed under this client's name. Unanswered operations may or may not have happened."""
    FORGOTTEN = enum.auto()
    OTHER_CLUSTER = enum.auto()
    """The cluster has been restored or adopted, or is another one. It may lack what this session did."""
    WRONG_PARTITION = enum.auto()
    REPARTITIONED = enum.auto()
    """The connector's partitions or key have changed. Unanswered operations may or may not have happened."""
    UNREACHABLE = enum.auto()
    CLOSED = enum.auto()
    """The session has ended. Unanswered operations may or may not have happened."""
    INTERNAL = enum.auto()


class TidelockError(Exception):
    """A request that the cluster rejected, or that could not be brought to it. The message is meant for people."""

    def __init__(self, code: Code, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class ErasedError(TidelockError):
    """The session's name was erased before its operations from `next_seq` on happened."""

    next_seq: int


class OutcomeErasedError(TidelockError):
    """The operation may have happened before its name was erased."""


class PartitionedError(TidelockError):
    """The port that was to be opened has partitions."""

    partitioning: wire.Partitioning


_CODES = {number: Code.__members__.get(name, Code.INTERNAL) for name, number in wire.Error.Code.items()}
_CODES[wire.Error.NO_SUCH_PORT] = Code.NOT_FOUND


def from_wire(error: wire.Error) -> TidelockError:
    if error.HasField("partitioning"):
        divided = PartitionedError(Code.BAD_REQUEST, error.message)
        divided.partitioning = error.partitioning
        return divided
    if error.next_seq:
        erased = ErasedError(Code.FORGOTTEN, error.message)
        erased.next_seq = error.next_seq
        return erased
    return TidelockError(_CODES.get(error.code, Code.INTERNAL), error.message)


def rules_out(error: TidelockError, seq: int) -> bool:
    """Whether the cluster said that the operation did not happen."""
    return isinstance(error, ErasedError) and seq >= error.next_seq


def disowns_items(error: TidelockError) -> bool:
    """Whether the items that a reader holds are no longer its own to give, once this has ended it."""
    return error.code in (Code.SUPERSEDED, Code.FORGOTTEN, Code.OTHER_CLUSTER)


def in_doubt(error: TidelockError) -> TidelockError:
    """What the end of a session by this error means for an operation that was sent and not answered."""
    if error.code is Code.FORGOTTEN:
        return OutcomeErasedError(error.code, error.message)
    if error.code in (Code.SUPERSEDED, Code.OTHER_CLUSTER, Code.REPARTITIONED, Code.UNREACHABLE, Code.CLOSED):
        return error
    return TidelockError(Code.CLOSED, f"the session ended before the outcome was known: {error}")
