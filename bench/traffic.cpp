// The generated traffic as a user's program, to time what a program costs (speed.py).
#include "node/traffic.hpp"

#include <kestrel.hpp>

int main() {
  kestrel::node::Traffic traffic({});
  return kestrel::run(traffic);
}
