// What emulated cards cannot show: other drivers, and errors on the bus.
#include <gmock/gmock.h>
#include <linux/can.h>
#include <linux/can/error.h>
#include <linux/can/netlink.h>

#include "socketcan/socket.hpp"

namespace kestrel::socketcan {
namespace {

using can::EventKind;
using testing::HasSubstr;
using testing::Optional;

std::optional<std::string> verdict_on(const char* driver, std::uint32_t modes = 0,
                                      std::uint32_t restart_ms = 10) {
  return unfitness({.name = "can0",
                    .kind = "can",
                    .driver = driver,
                    .echoes = true,
                    .bitrate = 500'000,
                    .restart_ms = restart_ms,
                    .modes = modes},
                   500'000);
}

std::optional<can::Event> after_error(canid_t what, int byte = 0, std::uint8_t detail = 0) {
  can_frame frame{};
  frame.can_id = CAN_ERR_FLAG | what;
  frame.data[byte] = detail;
  return event_of(frame, false);
}

TEST(Drivers, OneThatEchoesBeforeTheBusIsRefused) {
  for (const char* driver : {"peak_usb", "ems_usb", "usb_8dev", "mcba_usb"})
    EXPECT_THAT(verdict_on(driver), Optional(HasSubstr("before it has been on the bus")));
  EXPECT_EQ(verdict_on("gs_usb", CAN_CTRLMODE_BERR_REPORTING), std::nullopt);
  EXPECT_THAT(verdict_on("gs_usb", CAN_CTRLMODE_PRESUME_ACK), Optional(HasSubstr("presume-ack off")));
  EXPECT_THAT(verdict_on("gs_usb", CAN_CTRLMODE_LOOPBACK), Optional(HasSubstr("loopback off")));
}

TEST(Drivers, OnlyOneThatLinuxCanRestartMustBeSetToRestart) {
  EXPECT_EQ(verdict_on("gs_usb", 0, 0), std::nullopt);
  EXPECT_THAT(verdict_on("kvaser_usb", 0, 0), Optional(HasSubstr("restart-ms 10")));
}

TEST(Drivers, ErrorFramesBecomeEvents) {
  const auto event = [](auto... error) { return after_error(error...).value_or(can::Event{}); };
  EXPECT_EQ(event(CAN_ERR_BUSOFF).state, can::ErrorState::bus_off);
  EXPECT_EQ(event(CAN_ERR_RESTARTED).kind, EventKind::flushed);
  EXPECT_EQ(event(CAN_ERR_CRTL, 1, CAN_ERR_CRTL_RX_OVERFLOW).kind, EventKind::overrun);
  EXPECT_EQ(event(CAN_ERR_CRTL, 1, CAN_ERR_CRTL_TX_PASSIVE).state, can::ErrorState::passive);
  EXPECT_TRUE(event(CAN_ERR_ACK).unacknowledged);
  EXPECT_EQ(event(CAN_ERR_PROT, 2, CAN_ERR_PROT_TX).kind, EventKind::send_failed);
  EXPECT_EQ(event(CAN_ERR_PROT, 2, CAN_ERR_PROT_STUFF).kind, EventKind::error);
  EXPECT_FALSE(after_error(CAN_ERR_LOSTARB));
}

}  // namespace
}  // namespace kestrel::socketcan
