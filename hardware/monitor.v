// src/wire/monitor.hpp as a circuit. A `next_` output is the state after this bit.
module monitor #(
    parameter FITTED = 1
) (
    input clock, reset,
    input sample, fast,  // this tick ends a bit time, or is a bit of a data phase
    input heard, overload, error_frame,
    input [1:0] dominant, failed,
    output passed, mutes, holds, idle, in_flags, flag_seen,
    output reg [4:0] position,
    output reg disputed,
    output reg keep, drop, next_disputed,
    output next_idle, next_rose, next_flag_seen
);
  localparam IDLE = 31, WATCHED_BITS = 2, LAST_VOTE = 3, HOLD_ENDS = 12, LOOK_ENDS = 14, LONG_HOLD_ENDS = 23;
  localparam FLAG_BITS = 6, BITS_BEFORE_LAST = 7, LONG_RUN = 8;

  reg [3:0] run;
  reg [4:0] last, next_last, next_position;
  reg [1:0] votes, next_votes, voted, next_voted;
  reg level, broken, looks, next_looks, kept, next_kept, ends;

  assign idle = position == IDLE;
  assign mutes = disputed && position <= HOLD_ENDS;
  assign holds = disputed && !(position == LAST_VOTE && votes < 3) && (position <= HOLD_ENDS || kept);
  assign passed = idle || !FITTED ? heard
                : disputed ? heard || holds || mutes
                : position != WATCHED_BITS ? level
                : error_frame ? overload : votes + |dominant >= 2;
  assign in_flags = level && run >= FLAG_BITS;
  assign flag_seen = level && run == FLAG_BITS;

  wire [3:0] next_run = passed != level || broken ? 1 : run + (run < LONG_RUN);
  assign next_idle = next_position == IDLE;
  assign next_rose = passed && next_run == 1;
  assign next_flag_seen = passed && next_run == FLAG_BITS;

  always @* begin
    {next_last, next_votes, next_voted} = {last, votes, voted};
    {next_disputed, next_looks, next_kept} = {disputed, looks, kept};
    {keep, drop, ends} = 0;
    next_position = position + 1;
    if (idle) next_position = !passed && next_run == BITS_BEFORE_LAST ? 0 : IDLE;
    else if (!FITTED) ends = passed || position == WATCHED_BITS;
    else if (error_frame && !disputed) {drop, ends} = {2{position == LAST_VOTE}};
    else if (position <= LAST_VOTE && votes < 3) begin
      next_votes = votes + |dominant;
      if (position < LAST_VOTE) next_voted = voted | dominant | failed;
      if (position == WATCHED_BITS && !passed) {keep, ends} = 2'b11;
      else if (position >= WATCHED_BITS) begin
        next_disputed = 1;
        if (next_votes == 3) {next_looks, drop} = {!(&next_voted), &next_voted};
        else if (position == LAST_VOTE) begin
          {keep, next_kept, next_looks} = 3'b110;
          next_last = LOOK_ENDS;
        end
      end
    end else if (!looks) ends = position == last;
    else if (position > HOLD_ENDS) begin
      if ((dominant & ~voted) == 0) {drop, ends} = 2'b11;
      else if (position == LOOK_ENDS) begin
        {keep, next_kept, next_looks} = 3'b110;
        next_last = LONG_HOLD_ENDS;
      end
    end
    if (ends || reset) begin
      next_position = IDLE;
      next_last = HOLD_ENDS;
      {next_votes, next_voted, next_disputed, next_looks, next_kept} = 0;
    end
  end

  always @(posedge clock) broken <= !reset && !sample && (broken || (fast && passed != level));
  always @(posedge clock) if (sample || reset) begin
    run <= reset ? LONG_RUN : next_run;
    level <= passed && !reset;
    {position, last, votes, voted} <= {next_position, next_last, next_votes, next_voted};
    {disputed, looks, kept} <= {next_disputed, next_looks, next_kept};
  end
endmodule
