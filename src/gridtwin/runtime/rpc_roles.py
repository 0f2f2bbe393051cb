"""Which node roles may send each type of RPC message. The administrator may send all, and nobody else an unlisted one.

A message that changes something names exactly the roles that send it. tests/runtime/test_rpc_roles.py fails for a
type that has a handler and is missing here.
"""

from typing import get_args

from gridtwin.runtime.config import Role

ADMINISTRATOR = "administrator"

_EVERY_NODE: tuple[Role, ...] = get_args(Role)
_DATA_NODES: tuple[Role, ...] = ("log", "worker", "sequencer", "api", "history", "whatif")
"""All but the metadata store's. Each reads versions and models from the log."""

SENDER_ROLES: dict[str, tuple[Role, ...]] = {
    # Served by every node.
    "GetCredentialRecords": ("log", "api"),
    "GetNodeStatus": _EVERY_NODE,
    "GetRegistry": _EVERY_NODE,
    "GetWallTime": _EVERY_NODE,
    "OfferRegistry": (),
    "PrepareRestart": (),
    "RestartNode": (),
    # Served by the nodes that follow the model or the versions.
    "CheckLinks": _EVERY_NODE,
    "FollowHead": (),
    "GetCachedPart": _DATA_NODES,
    "GetKnownVersion": _EVERY_NODE,
    "GetNewestManifest": _DATA_NODES,
    "PartStored": ("worker",),
    "PrepareModel": (),
    "ReadModelFile": _DATA_NODES,
    "VersionCommitted": ("sequencer",),
    "WriteCounted": ("sequencer", "api", "history", "whatif"),
    # Served by the metadata store.
    "ExchangeRevision": ("etcd",),
    "GetEtcdMemberState": ("etcd",),
    "GetMetadata": _EVERY_NODE,
    "ListMetadata": _EVERY_NODE,
    "PollMetadata": _EVERY_NODE,
    "SwapMetadata": _DATA_NODES,
    "TransferEtcdLeadership": ("sequencer",),
    # Served by log nodes: replication.
    "ArchiveSegment": ("log",),
    "CheckEntry": ("log",),
    "CheckLocalCopies": ("log",),
    "FindGap": ("log",),
    "GetClockHistory": ("log", "api", "sequencer"),
    "GetKnownMembership": ("log",),
    "ListSalvageableOverrides": ("log",),
    "LogEntries": ("log",),
    "LogEpochNotice": ("log",),
    "LogFetch": ("log",),
    "LogSegmentOffer": ("log",),
    "LogStatus": ("log",),
    "MatchSegment": ("log",),
    "OfferEntries": ("log",),
    "ReadIntactEntries": ("log",),
    "ReadSegmentEntries": ("log",),
    "ReadSegmentFile": ("log",),
    # Served by log nodes: administration.
    "AcceptLoss": (),
    "CompactLog": (),
    "DescribeEntries": (),
    "FindLoss": (),
    "FormatShard": (),
    "GetEntryCounts": (),
    "GetLogStatus": _EVERY_NODE,
    "ListLostOverrides": (),
    "RecordBackupTime": (),
    # Served by log nodes: blobs.
    "FindTaggedBlob": _DATA_NODES,
    "GetBlob": _EVERY_NODE,
    "GetShardSummary": _DATA_NODES,
    "LogPing": _DATA_NODES,
    "PutBlob": ("worker", "sequencer", "api", "history", "whatif"),
    "ReadAuditBlobs": ("api", "sequencer"),
    # Served by log nodes: ingest.
    "AreaEntry": ("log",),
    "BackfillAreas": (),
    "ConfirmCopying": (),
    "ConnectionsRequest": ("api",),
    "EarlierBatches": ("log",),
    "ExpediteCommits": ("log",),
    "GetReadingCounts": (),
    "OverrideRequest": ("api", "sequencer"),
    "PublicationDelay": ("sequencer",),
    "UsageNotice": ("log",),
    # Served by log nodes: telemetry.
    "DigestsRequest": ("log", "api"),
    "FramesRequest": _DATA_NODES,
    "IntervalsRequest": _DATA_NODES,
    "LagNotice": ("log",),
    "OverrideBucketsRequest": ("api",),
    "OverridesRequest": _DATA_NODES,
    "ProgressRequest": ("sequencer",),
    "ReadingsRequest": _DATA_NODES,
    "SummaryRequest": ("worker", "history"),
    "WatermarkRequest": _DATA_NODES,
    # Served by log nodes: history.
    "IndexSegments": ("history",),
    "ProbeScanner": ("history",),
    "ScanBreakerChanges": ("history",),
    "ScanBreakerRuns": ("history",),
    "ScanFrames": ("history",),
    "ScanLateReadings": ("history",),
    # Served by workers.
    "BoundaryMessage": ("worker",),
    "RelayShardRequest": ("worker",),
    "RunAttempt": ("sequencer",),
    # Served by sequencers.
    "ActivateModel": (),
    "AttemptSolved": ("worker",),
    "FramesDelayed": ("worker",),
    "RelayWatermark": ("api",),
    "SearchesFinished": ("worker",),
    "SequencerHeartbeat": ("sequencer",),
    "SequencerStalled": ("sequencer",),
    "SlowHostFound": ("sequencer",),
    "TermOffered": ("sequencer",),
    "WorkerHeartbeat": ("worker",),
    # Served by API nodes.
    "EndSession": ("api",),
    "ListAuditFiles": (),
    "ListAuditTrails": ("api", "sequencer"),
    "ReadAuditFile": (),
    "ReadAuditRecords": ("api",),
    "ReadAuditTrail": ("api", "sequencer"),
    # Served by history nodes.
    "GetHistoryLoad": ("api",),
    "GetPastState": ("api",),
    "GetProvenance": ("api",),
    "GetSeries": ("api",),
    "ListBreakerEvents": ("api",),
    "ListChanges": ("api",),
    "ReviewRequest": ("worker",),
    # Served by what-if nodes.
    "CancelWhatIf": ("api",),
    "ExchangeShares": ("whatif",),
    "ForgetWhatIf": ("api",),
    "GetContinuousRuns": ("api",),
    "GetRequestedRun": ("api",),
    "GetWhatIfProgress": ("api",),
    "ListSwitchedBreakers": ("api",),
    "SubmitSwitchingOrder": ("api",),
    "SubmitWhatIf": ("api",),
    "WaitForWhatIf": ("api",),
}


MODEL_CHANGE_TYPES = ("ActivateModel", "FollowHead", "PrepareModel")
"""In a cluster with a partner centre, API nodes may send these too, because they copy the partner's model."""


def may_send_with_partner(role: str, message_type: str) -> bool:
    return role == "api" and message_type in MODEL_CHANGE_TYPES


def may_send(role: str, message_type: str) -> bool:
    return role == ADMINISTRATOR or role in SENDER_ROLES.get(message_type, ())
