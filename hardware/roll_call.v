// src/wire/roll_call.hpp as a circuit, for one medium. A `next_` output is the state after this bit.
module roll_call #(
    parameter COMPUTERS = 5,
    parameter SEAT = -1
) (
    input clock, reset, dominant,
    input says_caller, says_seat, says_sole, says_chosen,
    output answers, was_dominant, stuck, in_slots, majority,
    output ends, next_out, next_called, next_majority, next_sole, next_chosen
);
  localparam STUCK_BITS = 27, FIRST_CALLER = 3, FIRST_SEAT = 5;
  localparam FIRST_SOLE = FIRST_SEAT + COMPUTERS, CHOSEN = FIRST_SOLE + 3, LAST = CHOSEN + 2;

  reg [4:0] run;
  reg [$clog2(LAST + 1)-1:0] slot, seats;
  reg [2:0] guards;
  reg [1:0] soles;
  reg caller, chosen;

  wire at_guard = slot < FIRST_CALLER || slot > CHOSEN;
  wire at_caller = slot >= FIRST_CALLER && slot < FIRST_SEAT;
  wire at_seat = slot >= FIRST_SEAT && slot < FIRST_SOLE;
  wire at_sole = slot >= FIRST_SOLE && slot < CHOSEN;
  wire called = caller && guards < 2;

  assign was_dominant = run != 0;
  assign stuck = run == STUCK_BITS;
  assign in_slots = slot != 0;
  assign majority = called && seats > COMPUTERS / 2;
  assign answers = (at_caller && says_caller) || (at_seat && says_seat && called && slot == FIRST_SEAT + SEAT)
                || (at_sole && says_sole) || (slot == CHOSEN && says_chosen);

  wire [4:0] next_run = dominant ? run + !stuck : 0;
  wire next_stuck = next_run == STUCK_BITS;
  wire forgets = next_stuck || reset;
  wire counts = in_slots && dominant;
  wire [$clog2(LAST + 1)-1:0] next_slot = forgets || ends ? 0 : slot + (in_slots || stuck);
  wire [$clog2(LAST + 1)-1:0] next_seats = forgets ? 0 : seats + (counts && at_seat);
  wire [2:0] next_guards = forgets ? 0 : guards + (counts && at_guard);
  wire [1:0] next_soles = forgets ? 0 : soles + (counts && at_sole);
  wire next_caller = !forgets && (caller || (counts && at_caller));

  assign ends = slot == LAST && !next_stuck;
  assign next_out = next_stuck || next_slot != 0;
  assign next_called = next_caller && next_guards < 2;
  assign next_majority = next_called && next_seats > COMPUTERS / 2;
  assign next_sole = next_soles >= 2;
  assign next_chosen = !forgets && (chosen || (counts && slot == CHOSEN));

  always @(posedge clock) begin
    run <= reset ? 0 : next_run;
    {slot, seats, guards, soles} <= {next_slot, next_seats, next_guards, next_soles};
    {caller, chosen} <= {next_caller, next_chosen};
  end
endmodule
