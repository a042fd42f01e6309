#include "protocol/core/codec/header.hpp"

#include "can/fragility.hpp"

namespace kestrel::protocol::core {
namespace {

// Its bits are far from any run of five, so that only the header can make a frame fragile.
constexpr Word kInertData = 0x5555555555555555U;

}  // namespace

can::Frame make_frame(const Plan& plan, Header header, Word data, int size) {
  const IdShare share = share_of(header.kind);
  const std::uint32_t first = plan.id_of(header.kind) + header.owner * share.each();
  const auto frame = [&](std::uint32_t id, Word payload) {
    return can::Frame{id, header.extended, header.remote, static_cast<std::uint8_t>(size),
                      bytes_of(low_bits(payload, 8 * size))};
  };
  if (!header.extended) return frame(first + header.fields, data);

  // No salt helps a payload that is fragile in itself. That one's check protects it.
  std::uint32_t id = 0;
  for (const Word payload : {data, kInertData}) {
    for (std::uint32_t salt = 0; salt < 1U << kSaltBits; ++salt) {
      id = ((first + share.standard) << can::kExtensionBits) +
           ((header.fields ^ field_mask(salt)) << kSaltBits | salt);
      if (!can::fragile(frame(id, payload))) return frame(id, data);
    }
  }
  return frame(id, data);
}

}  // namespace kestrel::protocol::core
