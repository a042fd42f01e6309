#include "node/disk_damage.hpp"

#include "disk/damage.hpp"
#include "vehicle/random.hpp"

namespace kestrel::node {
namespace {

constexpr std::uint64_t kRollBackDraw = 0x6F6C'6400;
constexpr std::uint64_t kFlipDraw = 0x666C'6970'00;

}  // namespace

void DiskDamage::befall(vehicle::DiskFate fate, std::uint32_t life, const TellHolding& tell) const {
  if (fate != vehicle::DiskFate::kept) read_back_whole(medium, tell);
  if (fate == vehicle::DiskFate::empty) disk::wipe(*medium);
  if (fate == vehicle::DiskFate::old)
    disk::roll_back(*medium, vehicle::Random(seed, kRollBackDraw + node, life).next());
}

void DiskDamage::flip(std::uint32_t life, std::uint64_t number) const {
  disk::flip_byte(*medium,
                  vehicle::Random(seed, kFlipDraw + node, std::uint64_t{life} << 32 | number).next());
}

}  // namespace kestrel::node
