// Whether this machine is fit to work. If it is not, what goes wrong on it says nothing about a task.
#pragma once

#include "pool/job.hpp"

namespace kestrel::pool {

// Whether the disk has so little room left that a run might fail for want of it.
bool is_nearly_full(const std::filesystem::path& folder);
inline constexpr const char* kDiskIsFull = "its disk is full: under 256 MiB is free";

// Why no file can be written there. Empty if one can.
std::string trouble_writing(const std::filesystem::path& folder);

// For a runner, before it reports a failure. Throws Refused if the disk is full or cannot be written, or if
// `control` throws, which has passed on this machine before.
void require_fitness(const Workplace& place, const std::function<void()>& control = {});

}  // namespace kestrel::pool
