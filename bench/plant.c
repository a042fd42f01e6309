// A plant with 12 outputs, which all change at every step (cliffs.py).
#include <kestrel.h>
#include <stdio.h>

int main(void) {
  char names[12][16];
  for (int i = 0; i < 12; ++i) snprintf(names[i], sizeof names[i], "x%d", i);
  double x = 0;
  kestrel_plant_start();
  for (int64_t span_ns; kestrel_plant_step(&span_ns) == KESTREL_OK;) {
    double u = 0;
    kestrel_plant_read("u", &u);
    x += 1 + u * (double)span_ns / 1e5;
    for (int i = 0; i < 12; ++i) kestrel_plant_write(names[i], x);
  }
  return kestrel_finish();
}
