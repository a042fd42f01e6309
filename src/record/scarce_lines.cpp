#include "record/scarce_lines.hpp"

#include "record/chunk_file.hpp"
#include "record/columns.hpp"

namespace kestrel::record {

ScarceLines::ScarceLines(const std::filesystem::path& directory, Observer& next) : next_(next) {
  ChunkReader chunks(directory / kRecordFile);
  Nanos end{};
  while (const auto header = chunks.next()) {
    if (header->kind == ChunkKind::history) end = header->to;
    if (header->kind != ChunkKind::scarce) continue;
    for (ColumnReader columns(chunks.columns()); !columns.empty();) {
      Nanos from{};
      columns.near(Column::tag, from, Nanos{0});
      columns.near(Column::tag, stretches_[from], from);
    }
  }
  for (auto& [from, until] : stretches_) until = std::min(until, end);
}

Observer& ScarceLines::through(Nanos at) {
  for (; !stretches_.empty() && stretches_.begin()->first <= at; stretches_.erase(stretches_.begin())) {
    const auto [from, until] = *stretches_.begin();
    if (until > from) next_.on_fault({.at = from, .until = until, .kind = FaultKind::scarce});
  }
  return next_;
}

}  // namespace kestrel::record
