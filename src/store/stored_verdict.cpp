#include "store/stored_verdict.hpp"

#include "link/cores.hpp"
#include "store/disk_marks.hpp"
#include "store/parallel_check.hpp"

namespace kestrel::store {

verify::Verdict stored_verdict(const std::filesystem::path& run, record::Reader& reader,
                               const std::function<void(record::Observer&)>& tell) {
  const record::Position log_from = log_start(run, reader.info().vehicle);
  const bool may_drop = reader.info().vehicle.hardware.disk_retention && !reader.extent().finished;
  if (may_drop) reader = record::Reader(run);  // so that it reaches at least as far as the disks did
  const auto checker =
      tell ? std::make_unique<verify::Checker>(reader.info(), log_from) : check_record(reader, log_from);
  if (tell) tell(*checker);
  verify::RecoveredLog log = gathered_log(run, reader.info(), 0, {.threads = link::allowed_cores().size()});
  if (may_drop) log.retained_earlier = log_from;
  verify::Verdict verdict = checker->finish(log);
  if (!tell) verdict.dropped = reader.gaps();
  return verdict;
}

}  // namespace kestrel::store
