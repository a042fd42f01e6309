#!/usr/bin/python3
"""The plant of body.hpp, in Python."""

import random

import kestrel


class Body(kestrel.Plant):
    def on_start(self) -> None:
        self.angle = self.rate = 0.0
        self.random = random.Random(self.host.seed)

    def on_step(self, span_ns: int) -> None:
        seconds = span_ns / kestrel.SECOND
        torque = sum(map(self.host.read, ["thruster-plus", "thruster-minus", "gust"])) - 0.05
        self.angle += (self.rate + torque * seconds / 2) * seconds
        self.rate += torque * seconds
        self.host.check(abs(self.angle - 0.1) < 0.3, "the body is over 0.3 rad from its target")

        self.host.write("angle", self.angle)
        for imu in "imu-a", "imu-b", "imu-c":
            self.host.write(f"{imu}.angle", self.angle + self.random.uniform(-1e-3, 1e-3))
            self.host.write(f"{imu}.rate", self.rate + self.random.uniform(-1e-3, 1e-3))


kestrel.run(Body())
