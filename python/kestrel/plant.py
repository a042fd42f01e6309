"""A model of the physics around a vehicle, which its nodes sense and actuate off the bus."""

from kestrel import _core


class Plant:
    """It runs in true vehicle time, and its callbacks take none. Start it with `kestrel.run`."""

    host: _core.PlantHost  # set before on_start

    def on_start(self) -> None:
        """Before any node starts."""

    def on_step(self, span_ns: int) -> None:
        """Moves the model on by a span over which no input changes. A step comes in pieces if one does."""
