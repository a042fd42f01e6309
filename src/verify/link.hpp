// A reference from one part of a checker to another. Assigning one checker to another copies what each part
// knows and leaves its links at home, so that a run can be judged in two ways from some point on.
#pragma once

namespace kestrel::verify {

template <class Part>
class Link {
 public:
  explicit Link(Part& part) : part_(&part) {}
  Link(const Link&) = delete;
  // NOLINTNEXTLINE(cert-oop54-cpp,bugprone-unhandled-self-assignment): it assigns nothing
  Link& operator=(const Link& /*other*/) { return *this; }

  Part* operator->() const { return part_; }
  Part& operator*() const { return *part_; }

 private:
  Part* part_;
};

}  // namespace kestrel::verify
