from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
EARLIER: Numbering
PRESENT: Numbering
UNTOLD: Numbering

class Completed(_message.Message):
    __slots__ = ["first_seq", "negotiated", "opaque", "steps", "values"]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    NEGOTIATED_FIELD_NUMBER: _ClassVar[int]
    OPAQUE_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    first_seq: int
    negotiated: bool
    opaque: bool
    steps: _containers.RepeatedScalarFieldContainer[int]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, first_seq: _Optional[int] = ..., steps: _Optional[_Iterable[int]] = ..., values: _Optional[_Iterable[bytes]] = ..., opaque: bool = ..., negotiated: bool = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["code", "generation", "message", "next_seq", "oldest_offset", "partitioning", "port"]
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    BAD_REQUEST: Error.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    CODE_UNSPECIFIED: Error.Code
    CONFLICT: Error.Code
    FORBIDDEN: Error.Code
    FORGOTTEN: Error.Code
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    GONE: Error.Code
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQ_FIELD_NUMBER: _ClassVar[int]
    NO_SUCH_PORT: Error.Code
    OLDEST_OFFSET_FIELD_NUMBER: _ClassVar[int]
    OTHER_CLUSTER: Error.Code
    PARTITIONING_FIELD_NUMBER: _ClassVar[int]
    PORT_FIELD_NUMBER: _ClassVar[int]
    REPARTITIONED: Error.Code
    SUPERSEDED: Error.Code
    TOO_LARGE: Error.Code
    TOO_MANY: Error.Code
    UNAUTHENTICATED: Error.Code
    WRONG_DIRECTION: Error.Code
    WRONG_PARTITION: Error.Code
    code: Error.Code
    generation: int
    message: str
    next_seq: int
    oldest_offset: int
    partitioning: Partitioning
    port: str
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., message: _Optional[str] = ..., generation: _Optional[int] = ..., next_seq: _Optional[int] = ..., oldest_offset: _Optional[int] = ..., partitioning: _Optional[_Union[Partitioning, _Mapping]] = ..., port: _Optional[str] = ...) -> None: ...

class Feed(_message.Message):
    __slots__ = ["first_seq", "most_bytes_per_second", "position", "server", "shard"]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    MOST_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SERVER_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    first_seq: int
    most_bytes_per_second: int
    position: int
    server: str
    shard: int
    def __init__(self, server: _Optional[str] = ..., shard: _Optional[int] = ..., position: _Optional[int] = ..., first_seq: _Optional[int] = ..., most_bytes_per_second: _Optional[int] = ...) -> None: ...

class NotCompleted(_message.Message):
    __slots__ = ["refused", "rejected", "seq", "unknown"]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    REJECTED_FIELD_NUMBER: _ClassVar[int]
    SEQ_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    refused: str
    rejected: Error
    seq: int
    unknown: str
    def __init__(self, seq: _Optional[int] = ..., refused: _Optional[str] = ..., unknown: _Optional[str] = ..., rejected: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Open(_message.Message):
    __slots__ = ["accepts_feeds", "await_after_close", "client", "cluster", "confirm", "ephemeral", "feed", "follows", "generation", "is_put_port", "lost_leader", "near", "partition_epoch", "port", "protocol", "reconnects", "renumber", "replays", "resume", "seek", "session", "settled_through", "stay", "throwaway", "unreachable_leader", "withdraw"]
    ACCEPTS_FEEDS_FIELD_NUMBER: _ClassVar[int]
    AWAIT_AFTER_CLOSE_FIELD_NUMBER: _ClassVar[int]
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    CONFIRM_FIELD_NUMBER: _ClassVar[int]
    EPHEMERAL_FIELD_NUMBER: _ClassVar[int]
    FEED_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    IS_PUT_PORT_FIELD_NUMBER: _ClassVar[int]
    LOST_LEADER_FIELD_NUMBER: _ClassVar[int]
    NEAR_FIELD_NUMBER: _ClassVar[int]
    PARTITION_EPOCH_FIELD_NUMBER: _ClassVar[int]
    PORT_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    RECONNECTS_FIELD_NUMBER: _ClassVar[int]
    RENUMBER_FIELD_NUMBER: _ClassVar[int]
    REPLAYS_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    SEEK_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SETTLED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    STAY_FIELD_NUMBER: _ClassVar[int]
    THROWAWAY_FIELD_NUMBER: _ClassVar[int]
    UNREACHABLE_LEADER_FIELD_NUMBER: _ClassVar[int]
    WITHDRAW_FIELD_NUMBER: _ClassVar[int]
    accepts_feeds: bool
    await_after_close: bool
    client: str
    cluster: str
    confirm: bool
    ephemeral: bool
    feed: Feed
    follows: int
    generation: int
    is_put_port: bool
    lost_leader: str
    near: str
    partition_epoch: int
    port: str
    protocol: int
    reconnects: bool
    renumber: bool
    replays: bool
    resume: bool
    seek: Seek
    session: int
    settled_through: int
    stay: bool
    throwaway: bool
    unreachable_leader: str
    withdraw: bool
    def __init__(self, port: _Optional[str] = ..., client: _Optional[str] = ..., resume: bool = ..., reconnects: bool = ..., accepts_feeds: bool = ..., feed: _Optional[_Union[Feed, _Mapping]] = ..., near: _Optional[str] = ..., lost_leader: _Optional[str] = ..., generation: _Optional[int] = ..., follows: _Optional[int] = ..., is_put_port: bool = ..., protocol: _Optional[int] = ..., cluster: _Optional[str] = ..., unreachable_leader: _Optional[str] = ..., ephemeral: bool = ..., session: _Optional[int] = ..., withdraw: bool = ..., stay: bool = ..., confirm: bool = ..., partition_epoch: _Optional[int] = ..., seek: _Optional[_Union[Seek, _Mapping]] = ..., throwaway: bool = ..., renumber: bool = ..., settled_through: _Optional[int] = ..., replays: bool = ..., await_after_close: bool = ...) -> None: ...

class Opened(_message.Message):
    __slots__ = ["cluster", "done", "fallbacks", "generation", "is_put_port", "is_stranger", "leader", "next_seq", "numbering", "offset", "others_silent", "relayed", "saved_through", "saves_requests", "subscribed_at", "subscribes", "withdrawn"]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    FALLBACKS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    IS_PUT_PORT_FIELD_NUMBER: _ClassVar[int]
    IS_STRANGER_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQ_FIELD_NUMBER: _ClassVar[int]
    NUMBERING_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    OTHERS_SILENT_FIELD_NUMBER: _ClassVar[int]
    RELAYED_FIELD_NUMBER: _ClassVar[int]
    SAVED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    SAVES_REQUESTS_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIBED_AT_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIBES_FIELD_NUMBER: _ClassVar[int]
    WITHDRAWN_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    done: int
    fallbacks: _containers.RepeatedScalarFieldContainer[str]
    generation: int
    is_put_port: bool
    is_stranger: bool
    leader: str
    next_seq: int
    numbering: Numbering
    offset: int
    others_silent: bool
    relayed: bool
    saved_through: int
    saves_requests: bool
    subscribed_at: _containers.RepeatedScalarFieldContainer[int]
    subscribes: bool
    withdrawn: bool
    def __init__(self, is_put_port: bool = ..., next_seq: _Optional[int] = ..., done: _Optional[int] = ..., fallbacks: _Optional[_Iterable[str]] = ..., generation: _Optional[int] = ..., cluster: _Optional[str] = ..., leader: _Optional[str] = ..., relayed: bool = ..., others_silent: bool = ..., withdrawn: bool = ..., saves_requests: bool = ..., saved_through: _Optional[int] = ..., offset: _Optional[int] = ..., subscribes: bool = ..., subscribed_at: _Optional[_Iterable[int]] = ..., numbering: _Optional[_Union[Numbering, str]] = ..., is_stranger: bool = ...) -> None: ...

class Partitioning(_message.Message):
    __slots__ = ["by", "count", "epoch", "field", "is_put_port", "numbering"]
    class By(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    BY_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FIELD: Partitioning.By
    FIELD_FIELD_NUMBER: _ClassVar[int]
    IS_PUT_PORT_FIELD_NUMBER: _ClassVar[int]
    ITEM: Partitioning.By
    NUMBERING_FIELD_NUMBER: _ClassVar[int]
    TICKET: Partitioning.By
    WRITER: Partitioning.By
    by: Partitioning.By
    count: int
    epoch: int
    field: str
    is_put_port: bool
    numbering: Numbering
    def __init__(self, count: _Optional[int] = ..., epoch: _Optional[int] = ..., is_put_port: bool = ..., by: _Optional[_Union[Partitioning.By, str]] = ..., field: _Optional[str] = ..., numbering: _Optional[_Union[Numbering, str]] = ...) -> None: ...

class Puts(_message.Message):
    __slots__ = ["cancelled", "first_seq", "opaque", "timeout_ms", "values", "waited_ms"]
    CANCELLED_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    OPAQUE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    WAITED_MS_FIELD_NUMBER: _ClassVar[int]
    cancelled: bool
    first_seq: int
    opaque: bool
    timeout_ms: int
    values: _containers.RepeatedScalarFieldContainer[bytes]
    waited_ms: int
    def __init__(self, first_seq: _Optional[int] = ..., values: _Optional[_Iterable[bytes]] = ..., opaque: bool = ..., timeout_ms: _Optional[int] = ..., waited_ms: _Optional[int] = ..., cancelled: bool = ...) -> None: ...

class Recall(_message.Message):
    __slots__ = ["count", "first_seq"]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    count: int
    first_seq: int
    def __init__(self, first_seq: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class Redirect(_message.Message):
    __slots__ = ["fallbacks", "leader"]
    FALLBACKS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    fallbacks: _containers.RepeatedScalarFieldContainer[str]
    leader: str
    def __init__(self, leader: _Optional[str] = ..., fallbacks: _Optional[_Iterable[str]] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ["cancel", "done", "feed_lost", "forget", "leave", "open", "ping", "puts", "recall", "received", "subscribe", "takes"]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    FEED_LOST_FIELD_NUMBER: _ClassVar[int]
    FORGET_FIELD_NUMBER: _ClassVar[int]
    LEAVE_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    PUTS_FIELD_NUMBER: _ClassVar[int]
    RECALL_FIELD_NUMBER: _ClassVar[int]
    RECEIVED_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIBE_FIELD_NUMBER: _ClassVar[int]
    TAKES_FIELD_NUMBER: _ClassVar[int]
    cancel: bool
    done: int
    feed_lost: bool
    forget: bool
    leave: bool
    open: Open
    ping: bool
    puts: _containers.RepeatedCompositeFieldContainer[Puts]
    recall: Recall
    received: int
    subscribe: Subscribe
    takes: _containers.RepeatedCompositeFieldContainer[Takes]
    def __init__(self, open: _Optional[_Union[Open, _Mapping]] = ..., done: _Optional[int] = ..., puts: _Optional[_Iterable[_Union[Puts, _Mapping]]] = ..., takes: _Optional[_Iterable[_Union[Takes, _Mapping]]] = ..., cancel: bool = ..., forget: bool = ..., ping: bool = ..., recall: _Optional[_Union[Recall, _Mapping]] = ..., received: _Optional[int] = ..., feed_lost: bool = ..., leave: bool = ..., subscribe: _Optional[_Union[Subscribe, _Mapping]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ["completed", "done_saved", "error", "feed", "next_leader", "not_completed", "opened", "ping_after_ms", "redirect", "request_gap_ms", "saved_through", "stepped_through", "subscribed"]
    COMPLETED_FIELD_NUMBER: _ClassVar[int]
    DONE_SAVED_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    FEED_FIELD_NUMBER: _ClassVar[int]
    NEXT_LEADER_FIELD_NUMBER: _ClassVar[int]
    NOT_COMPLETED_FIELD_NUMBER: _ClassVar[int]
    OPENED_FIELD_NUMBER: _ClassVar[int]
    PING_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    REDIRECT_FIELD_NUMBER: _ClassVar[int]
    REQUEST_GAP_MS_FIELD_NUMBER: _ClassVar[int]
    SAVED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    STEPPED_THROUGH_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIBED_FIELD_NUMBER: _ClassVar[int]
    completed: _containers.RepeatedCompositeFieldContainer[Completed]
    done_saved: int
    error: Error
    feed: Feed
    next_leader: str
    not_completed: _containers.RepeatedCompositeFieldContainer[NotCompleted]
    opened: Opened
    ping_after_ms: int
    redirect: Redirect
    request_gap_ms: int
    saved_through: int
    stepped_through: int
    subscribed: bool
    def __init__(self, opened: _Optional[_Union[Opened, _Mapping]] = ..., completed: _Optional[_Iterable[_Union[Completed, _Mapping]]] = ..., not_completed: _Optional[_Iterable[_Union[NotCompleted, _Mapping]]] = ..., done_saved: _Optional[int] = ..., redirect: _Optional[_Union[Redirect, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., next_leader: _Optional[str] = ..., request_gap_ms: _Optional[int] = ..., feed: _Optional[_Union[Feed, _Mapping]] = ..., ping_after_ms: _Optional[int] = ..., stepped_through: _Optional[int] = ..., saved_through: _Optional[int] = ..., subscribed: bool = ...) -> None: ...

class Seek(_message.Message):
    __slots__ = ["acknowledge", "to", "trial", "where"]
    ACKNOWLEDGE_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    TRIAL_FIELD_NUMBER: _ClassVar[int]
    WHERE_FIELD_NUMBER: _ClassVar[int]
    acknowledge: bool
    to: str
    trial: bool
    where: str
    def __init__(self, to: _Optional[str] = ..., where: _Optional[str] = ..., acknowledge: bool = ..., trial: bool = ...) -> None: ...

class Subscribe(_message.Message):
    __slots__ = ["partitions"]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    partitions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partitions: _Optional[_Iterable[int]] = ...) -> None: ...

class Takes(_message.Message):
    __slots__ = ["cancelled", "count", "first_seq", "timeout_ms", "waited_ms"]
    CANCELLED_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQ_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    WAITED_MS_FIELD_NUMBER: _ClassVar[int]
    cancelled: bool
    count: int
    first_seq: int
    timeout_ms: int
    waited_ms: int
    def __init__(self, first_seq: _Optional[int] = ..., count: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., waited_ms: _Optional[int] = ..., cancelled: bool = ...) -> None: ...

class Numbering(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
