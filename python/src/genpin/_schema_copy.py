"""A client's copy of the schema of one history and term."""

from collections.abc import Iterable, Mapping

from genpin._rows import GroupDecoder, get_column_count
from genpin.v1 import common_pb2, read_pb2


class SchemaCopy:
    """Immutable. If the schema has a max_written_generation, a rollback may have discarded some of its columns.

    A later row is then decoded only with columns that a published row or schema has had.
    """

    def __init__(
        self, schema: common_pb2.Schema, groups: Iterable[read_pb2.FeatureGroup], previous: "SchemaCopy | None"
    ):
        """Copy schema, which was fetched for the rows of groups, and keep the verified groups of previous."""
        self.decoders = {group.name: GroupDecoder(group) for group in schema.feature_groups}
        self._max_written_generation = schema.max_written_generation
        self._verified_groups: dict[str, tuple[GroupDecoder, int]] = dict(previous._verified_groups) if previous else {}
        """A decoder for each group, and the number of its leading columns that are known to be published."""
        if not self._max_written_generation:
            self._verified_groups = {
                group.name: (self.decoders[group.name], len(group.columns)) for group in schema.feature_groups
            }
        for group in groups:
            column_count = get_column_count(group.packed_row)
            verified = self._verified_groups.get(group.name)
            if group.name in self.decoders and (verified is None or column_count >= verified[1]):
                self._verified_groups[group.name] = self.decoders[group.name], column_count

    def select_decoders(self, groups: Iterable[read_pb2.FeatureGroup]) -> Mapping[str, GroupDecoder]:
        """Return the decoders for the rows of groups. Raises KeyError if one of them needs a fetch."""
        if not self._max_written_generation:
            return self.decoders
        return {group.name: self._select_decoder(group) for group in groups}

    def _select_decoder(self, group: read_pb2.FeatureGroup) -> GroupDecoder:
        if group.written_generation <= self._max_written_generation:
            return self.decoders[group.name]
        decoder, published_count = self._verified_groups[group.name]
        if get_column_count(group.packed_row) > published_count:
            raise KeyError(f"only {published_count} columns of group {group.name!r} are known to be published")
        return decoder
