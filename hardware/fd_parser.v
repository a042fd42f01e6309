// src/can/fd_parser.hpp as a circuit. A `next_` output is the state after this bit.
module fd_parser (
    input clock, reset,
    input takes,  // this tick is a bit
    input starts,  // and a start of frame
    input dominant,
    output fast, after_ack,
    output next_fast, next_checked, next_running
);
  localparam NONE = 0, BASE = 1, IDE = 2, EXTENSION = 3, FDF = 4, RES = 5, BRS = 6, ESI = 7, DLC = 8, DATA = 9;
  localparam COUNT = 10, CRC = 11, CRC_DELIMITER = 12, ACK = 13, ACK_DELIMITER = 14, ENDED = 15;
  localparam STUFFED_RUN = 5, LAST_CRC17_CODE = 10;
  localparam [16:0] CRC17 = 17'h1685B;
  localparam [20:0] CRC21 = 21'h102899;

  // NAME_q is a register, and NAME its next value. `left` is one less than the model's.
  reg [3:0] field, field_q;
  reg [8:0] left, left_q;
  reg [2:0] run, run_q, stuffed, stuffed_q;
  reg [3:0] dlc, dlc_q;
  reg [16:0] crc17, crc17_q;
  reg [20:0] crc21, crc21_q;
  reg last, last_q, switched, switched_q, miscounted, miscounted_q, checked, checked_q;

  function is_fast(input [3:0] at, input brs); is_fast = brs && at >= ESI && at <= CRC_DELIMITER; endfunction
  function [5:0] last_byte(input [3:0] code);
    case (code)
      9: last_byte = 11;
      10: last_byte = 15;
      11: last_byte = 19;
      12: last_byte = 23;
      13: last_byte = 31;
      14: last_byte = 47;
      15: last_byte = 63;
      default: last_byte = code - 1;
    endcase
  endfunction

  wire level = !dominant;
  wire stuff_bit = run_q == STUFFED_RUN && field_q <= CRC;
  wire past_data = field_q > DATA;
  wire forbidden = stuff_bit ? level == last_q : field_q == RES || field_q == ACK ? level : field_q > CRC && !level;
  wire short_crc = dlc_q <= LAST_CRC17_CODE;
  wire [3:0] count_field = {stuffed_q ^ stuffed_q >> 1, stuffed_q[0]};

  assign fast = is_fast(field_q, switched_q);
  assign after_ack = field_q == ACK_DELIMITER;
  assign next_fast = is_fast(field, switched);
  assign next_checked = checked;
  assign next_running = field != NONE;

  always @* begin
    {field, left, run, stuffed, dlc, crc17, crc21} = {field_q, left_q, run_q, stuffed_q, dlc_q, crc17_q, crc21_q};
    {last, switched, miscounted, checked} = {last_q, switched_q, miscounted_q, checked_q};
    if (takes && starts) begin
      {stuffed, dlc, last, switched, miscounted, checked} = 0;
      {crc17, crc21} = {CRC17, CRC21};
      field = BASE;
      left = 11;
      run = 1;
    end else if (takes && field_q != NONE && field_q != ENDED) begin
      if (!(stuff_bit && past_data)) begin
        crc17 = crc17_q << 1 ^ (crc17_q[16] != level ? CRC17 : 17'h0);
        crc21 = crc21_q << 1 ^ (crc21_q[20] != level ? CRC21 : 21'h0);
      end
      run = level == last_q || (past_data && !stuff_bit) ? run_q + 1 : 1;
      last = level;
      if (forbidden) field = NONE;
      else if (stuff_bit) stuffed = stuffed_q + !past_data;
      else begin
        if (field_q == BRS) switched = level;
        if (field_q == DLC) dlc = {dlc_q[2:0], level};
        if (field_q == COUNT && level != count_field[left_q[1:0]]) miscounted = 1;
        if (left_q != 0) left = left_q - 1;
        else begin
          field = field_q + 1;
          case (field_q)
            IDE: if (level) left = 18; else field = FDF;
            FDF: if (!level) field = NONE;
            ESI, DATA: left = 3;
            DLC: {field, left} = dlc != 0 ? {DATA[3:0], last_byte(dlc), 3'd7} : {COUNT[3:0], 9'd3};
            COUNT: left = short_crc ? 16 : 20;
            CRC: checked = !miscounted && (short_crc ? crc17 == 0 : crc21 == 0);
            default: ;
          endcase
          if (field == COUNT) run = STUFFED_RUN;
        end
      end
    end
  end

  always @(posedge clock) begin
    {field_q, checked_q} <= reset ? 0 : {field, checked};
    {left_q, run_q, stuffed_q, dlc_q, crc17_q, crc21_q} <= {left, run, stuffed, dlc, crc17, crc21};
    {last_q, switched_q, miscounted_q} <= {last, switched, miscounted};
  end
endmodule
