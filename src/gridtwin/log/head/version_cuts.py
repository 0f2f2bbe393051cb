"""What a version knows of each shard, also of an area that has left it."""

from gridtwin.log.head.manifest import Manifest


class VersionCuts:
    def __init__(self, manifest: Manifest | None, initial_shard_count: int) -> None:
        """A part of release 0.4.0 or earlier names no shards: its area a was on shard a % `initial_shard_count`."""
        self._shard_cuts: dict[int, dict[int, bytes]] = {}
        for part in manifest.parts if manifest else ():
            for area, index in zip(part.areas, part.cut_indices, strict=True):
                shard = part.cut_shards[index] if part.cut_shards else area % initial_shard_count
                self._shard_cuts.setdefault(shard, {})[area] = part.cuts[index]

    def get_cut(self, area: int, shard: int) -> bytes:
        """For an area that `shard` does not serve in this version, return the cut of the shard's lowest area.

        It never shrinks: each cut of the first version after a move contains all of its shard's earlier cuts.
        """
        cuts = self._shard_cuts.get(shard, {})
        return cuts[area] if area in cuts else cuts[min(cuts)] if cuts else b""

    def list_cuts(self, shard: int) -> list[bytes]:
        """Return the distinct cuts of `shard` that are not empty."""
        return sorted(set(self._shard_cuts.get(shard, {}).values()) - {b""})

    def get_area_shards(self) -> dict[int, int]:
        return {area: shard for shard, cuts in self._shard_cuts.items() for area in cuts}
