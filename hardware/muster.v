// src/wire/muster.hpp as a circuit. Dominant is 1.
module muster #(
    parameter SLOTS = 48,
    parameter SLOT = -1,
    parameter FIRST_ID = 0,
    parameter LAST_ID = 0
) (
    input clock, reset,
    input sample,  // this tick ends a bit time
    input fast,  // or else an edge in it breaks a run
    input arm, disarm,
    input sends,
    input [1:0] dominant,
    input line,  // the channel, as the gates hear it
    input interrupted,  // the gates have something else to do
    input takes_due, kept, disputed,  // at the end of a frame
    output reg due,
    output active, drives, holds_off, begins, flag_seen, ends,
    output [1:0] next_forged,
    output reg [1:0] sound,
    output reg [SLOTS-1:0] answered_a, answered_b  // each means something only if its medium is sound
);
  localparam GROUPS = SLOTS > 16 ? (SLOTS + 3) / 4 : 4, BODY_BITS = 6 * GROUPS + 2, BITS = BODY_BITS + 8;
  localparam FLAG_BITS = 6, REST_BITS = 10, STUFFED_RUN = 5, EXTRA = (BODY_BITS - FLAG_BITS) % 16 / 2;
  localparam OWN_BIT = SLOT / 4 * 6 + SLOT % 4 + 2, LAST_SLOT_BIT = (SLOTS - 1) / 4 * 6 + (SLOTS - 1) % 4 + 2;

  reg running, ordered, order, armed, answers, level, broken;
  reg [1:0] forged;
  reg [3:0] run;
  reg [6:0] at;  // the bit of the muster
  reg [2:0] place;  // within its group
  reg [12:0] header;

  wire at_sync = place == 1 && at < BODY_BITS;
  wire at_slot = place >= 2 && at <= LAST_SLOT_BIT;
  wire [3:0] in_overload = at - EXTRA + 1;
  assign active = running && !interrupted;
  assign drives = at_sync || (answers && SLOT >= 0 && at == OWN_BIT);
  assign holds_off = at < BODY_BITS && (at + 1 <= EXTRA || at >= BODY_BITS - EXTRA || in_overload <= FLAG_BITS);

  wire [3:0] next_run = line != level || broken ? 1 : run + (run < REST_BITS);
  wire starts = !active && line && !level && run == REST_BITS;
  wire reads = !active && header != 0 && run != STUFFED_RUN && next_run <= STUFFED_RUN;
  wire [11:0] past_first = header[11:1] - FIRST_ID;
  wire now_due = reads && header[12] ? line && past_first <= LAST_ID - FIRST_ID : due && !starts;
  wire designated = kept && now_due;
  assign begins = designated && !disputed;
  assign flag_seen = active && line && next_run == FLAG_BITS;
  wire abandons = flag_seen || (!active && !begins && (running || designated));
  assign ends = sample && (abandons || (active && at == BITS - 1));
  assign next_forged = at_sync || at_slot ? forged : &dominant ? 0 : dominant;

  always @(posedge clock) begin
    broken <= !reset && !sample && (broken || (fast && line != level));
    ordered <= !reset && (arm || disarm || (ordered && !(starts && sample)));
    if (arm || disarm) order <= !disarm;
  end

  always @(posedge clock) if (sample || reset) begin
    {level, run} <= reset ? 0 : {line, next_run};
    if (reset || starts || next_run > STUFFED_RUN || (reads && header[12])) header <= starts && !reset;
    else if (reads) header <= {header[11:0], !line};
    due <= reset || (now_due && !takes_due);

    armed <= !reset && (starts && ordered ? order : armed);
    answers <= designated ? armed : answers && (at != 0 || sends);

    running <= !reset && (begins || (running && !ends));
    at <= active ? at + 1 : 0;
    place <= active && place != 5 ? place + 1 : 0;
    forged <= active ? next_forged : 0;
    if (reset || abandons) sound <= 0;
    else if (begins) sound <= 2'b11;
    else if (active && !at_slot) sound <= sound & (at_sync ? dominant : ~dominant);
    if (active && at_slot) begin
      answered_a <= {dominant[0], answered_a} >> 1;
      answered_b <= {dominant[1], answered_b} >> 1;
    end
  end
endmodule
