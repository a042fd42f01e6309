"""One axis of a satellite with a reaction wheel. `pythonfmu build -f satellite.py` makes an FMU of it."""

from typing import Any

from pythonfmu import Fmi2Causality, Fmi2Slave, Fmi2Variability, Real


class Satellite(Fmi2Slave):
    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.inertia = 0.5  # kg m^2
        self.wheel_inertia = 0.001
        self.torque = 0.0  # N m, of the wheel's motor on the body
        self.angle = 0.0  # rad
        self.rate = 0.0  # rad/s
        self.wheel_speed = 0.0
        for name in ("inertia", "wheel_inertia"):
            self.register_variable(
                Real(name, causality=Fmi2Causality.parameter, variability=Fmi2Variability.tunable)
            )
        self.register_variable(Real("torque", causality=Fmi2Causality.input))
        for name in ("angle", "rate", "wheel_speed"):
            self.register_variable(Real(name, causality=Fmi2Causality.output))

    def do_step(self, current_time: float, step_size: float) -> bool:
        change = self.torque / self.inertia * step_size
        self.angle += (self.rate + change / 2) * step_size
        self.rate += change
        self.wheel_speed -= self.torque / self.wheel_inertia * step_size
        return True
