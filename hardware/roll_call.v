// src/wire/roll_call.hpp as a circuit, for one medium. A `next_` output is the state after this bit.
module roll_call #(
    parameter COMPUTERS = 5,
    parameter SEAT = -1
) (
    input clock, reset, dominant,
    input sample,  // this tick ends a bit time
    input says_caller, says_seat, says_central, says_lost, says_needs, says_firm, says_prefers,
    output answers, was_dominant, flag_long, stuck, in_slots, signed_for, majority,
    output reg central,
    output reg [5:0] slot,
    output ends, next_out, next_in_slots, next_called, next_majority, next_central, next_lost, next_needed,
    output next_preferred, next_stuck
);
  localparam STUCK_BITS = 27, FIRST_SEAT = 9, LEAST_NEEDS = 5;
  localparam PAST_SEATS = FIRST_SEAT + COMPUTERS, LAST = PAST_SEATS + 13;
  // Bit n stands for slot n.
  localparam [63:0] SIGNS = 64'b10110100, NEEDS = 64'b11100111000000 << PAST_SEATS;
  localparam [63:0] PREFERS = 64'b11000 << PAST_SEATS;

  reg [4:0] run;
  reg [$clog2(COMPUTERS + 1)-1:0] seats;
  reg [2:0] needs;
  reg [1:0] wrong, prefers;
  reg lost;

  wire at_sign = SIGNS[slot], at_need = NEEDS[slot], at_prefer = PREFERS[slot];
  wire at_seat = slot >= FIRST_SEAT && slot < PAST_SEATS;
  wire at_central = slot == PAST_SEATS + 1, at_lost = slot == PAST_SEATS + 2;
  wire at_guard = !(at_sign || at_need || at_prefer || at_seat || at_central || at_lost);
  wire called = wrong < 2;

  assign was_dominant = run != 0;
  assign flag_long = run >= 5;  // if this bit is dominant too
  assign stuck = run == STUCK_BITS;
  assign in_slots = slot != 0;
  assign signed_for = slot >= FIRST_SEAT && called;
  assign majority = called && seats > COMPUTERS / 2;
  assign answers = (at_sign && says_caller) || (at_seat && says_seat && called && slot == FIRST_SEAT + SEAT)
                || (at_central && says_central) || (at_lost && called && (says_lost || says_firm))
                || (at_need && says_needs) || (at_prefer && says_prefers);

  wire [4:0] next_run = dominant ? run + !stuck : 0;
  assign next_stuck = next_run == STUCK_BITS;
  wire forgets = next_stuck || reset;
  wire counts = in_slots && dominant;
  wire [5:0] next_slot = forgets || ends ? 0 : slot + (in_slots || stuck);
  wire [$clog2(COMPUTERS + 1)-1:0] next_seats = forgets ? 0 : seats + (counts && at_seat);
  wire [2:0] next_needs = forgets ? 0 : needs + (counts && at_need);
  wire [1:0] next_prefers = forgets ? 0 : prefers + (counts && at_prefer);
  wire [1:0] next_wrong = forgets ? 0 : wrong + (in_slots && called && (dominant ? at_guard : at_sign));

  assign ends = slot == LAST && !next_stuck;
  assign next_in_slots = next_slot != 0;
  assign next_out = next_stuck || next_in_slots;
  assign next_called = next_wrong < 2;
  assign next_majority = next_called && next_seats > COMPUTERS / 2;
  assign next_central = !forgets && (central || (counts && at_central));
  assign next_lost = !forgets && (lost || (counts && at_lost));
  assign next_preferred = next_prefers == 2;
  assign next_needed = next_needs >= LEAST_NEEDS;

  always @(posedge clock) if (sample || reset) begin
    run <= reset ? 0 : next_run;
    {slot, seats, needs, wrong} <= {next_slot, next_seats, next_needs, next_wrong};
    {central, lost, prefers} <= {next_central, next_lost, next_prefers};
  end else if (!dominant && !stuck) run <= 0;
endmodule
