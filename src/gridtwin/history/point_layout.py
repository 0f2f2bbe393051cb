"""The layout in which the scanner summarizes entries: by gateway key and point, which no model change invalidates."""

import numpy as np

from gridtwin.model.catalog import PointCatalog
from gridtwin.model.sensors import SensorKind
from gridtwin.protocol.batch import encode_added_counts
from gridtwin.telemetry.translation import Translator


class PointLayout:
    def __init__(self, catalog: PointCatalog) -> None:
        self.catalog = catalog
        self.is_breaker = np.array(catalog.get_column("kind") == SensorKind.BREAKER)
        self.status_index = np.where(self.is_breaker, np.cumsum(self.is_breaker) - 1, -1).astype(np.int32)
        self.gateway_flags = encode_added_counts(catalog.added_point_count)
        self.filter = Translator(catalog, keeps_keys=True)
        """It drops only the points that a later model has added."""
