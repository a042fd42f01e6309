// Runs one shard of a campaign.
#pragma once

#include <filesystem>

#include "campaign/report.hpp"

namespace kestrel::campaign {

// Runs what the shard's ledger in `folder` still lacks, with progress on standard error. Returns the
// whole shard's tally.
Tally run_shard(Suite& suite, shard::Shard shard, const std::filesystem::path& folder,
                const ReportOptions& options);

}  // namespace kestrel::campaign
