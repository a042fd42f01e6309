// The plant: a tank that starts at 18 degrees, cools towards 0, and is warmed by its heater.
#include <kestrel.h>

int main(void) {
  double celsius = 18;
  kestrel_plant_start();
  kestrel_plant_write("celsius", celsius);
  for (int64_t span_ns; kestrel_plant_step(&span_ns) == KESTREL_OK;) {
    double power;
    kestrel_plant_read("power", &power);
    celsius += (3 * power - 0.05 * celsius) * (double)span_ns / 1e9;
    kestrel_plant_write("celsius", celsius);
    kestrel_check(celsius < 25, "the tank overheats");
  }
  return kestrel_finish();
}
