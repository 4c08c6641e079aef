#include "textflag.h"

// The assembler lacks these instructions. The operands are register numbers, the destination last.
#define SDOT(m, n, d) WORD $(0x4E809400 | (m)<<16 | (n)<<5 | (d))
#define SXTL_8H(n, d) WORD $(0x0F08A400 | (n)<<5 | (d))
#define SXTL2_8H(n, d) WORD $(0x4F08A400 | (n)<<5 | (d))
#define SMLAL_4S(m, n, d) WORD $(0x0E608000 | (m)<<16 | (n)<<5 | (d))
#define SMLAL2_4S(m, n, d) WORD $(0x4E608000 | (m)<<16 | (n)<<5 | (d))
#define MUL_8H(m, n, d) WORD $(0x4E609C00 | (m)<<16 | (n)<<5 | (d))
#define SQRDMULH_8H(m, n, d) WORD $(0x6E60B400 | (m)<<16 | (n)<<5 | (d))
#define SMIN_8H(m, n, d) WORD $(0x4E606C00 | (m)<<16 | (n)<<5 | (d))
// CMGT_8H sets the elements of d in which n exceeds m to all ones.
#define CMGT_8H(m, n, d) WORD $(0x4E603400 | (m)<<16 | (n)<<5 | (d))

#define CLEAR(v) VEOR v.B16, v.B16, v.B16

// MULTIPLY_CODES adds the products of the 16 codes in register number codes to V0 to V3, and their squares to V4.
#define MULTIPLY_CODES(codes) \
	VLD1.P 32(R7), [V20.H8, V21.H8]; \
	SXTL_8H(codes, 22); \
	SXTL2_8H(codes, 23); \
	SMLAL_4S(20, 22, 0); \
	SMLAL2_4S(20, 22, 1); \
	SMLAL_4S(21, 23, 2); \
	SMLAL2_4S(21, 23, 3); \
	SDOT(codes, codes, 4)

// func multiplyCodesARM64(rows **int8, count int, query *int16, width int, products *int32)
TEXT ·multiplyCodesARM64(SB), NOSPLIT, $0-40
	MOVD rows+0(FP), R0
	MOVD count+8(FP), R1
	MOVD products+32(FP), R4

row:
	// R6 is the row that is codeLookaheadRows further.
	MOVD 64(R0), R6
	MOVD.P 8(R0), R5
	MOVD query+16(FP), R7
	MOVD width+24(FP), R8
	CLEAR(V0); CLEAR(V1); CLEAR(V2); CLEAR(V3); CLEAR(V4)

line:
	PRFM (R6), PLDL1KEEP
	ADD $64, R6
	VLD1.P 64(R5), [V16.B16, V17.B16, V18.B16, V19.B16]
	MULTIPLY_CODES(16)
	MULTIPLY_CODES(17)
	MULTIPLY_CODES(18)
	MULTIPLY_CODES(19)
	SUBS $64, R8
	BGT line

	VADD V1.S4, V0.S4, V0.S4
	VADD V3.S4, V2.S4, V2.S4
	VADD V2.S4, V0.S4, V0.S4
	VADDP V4.S4, V0.S4, V0.S4
	VADDP V0.S4, V0.S4, V0.S4
	VST1.P [V0.S2], 8(R4)
	SUBS $1, R1
	BGT row
	RET

// ADD_ENTRIES adds the table entries of 16 bytes of signs as 16-bit numbers to V0, and their upper bytes to V1.
#define ADD_ENTRIES(signs, lowTable, highTable) \
	VUSHR $4, signs.B16, V2.B16; \
	VAND V31.B16, signs.B16, signs.B16; \
	VTBL signs.B16, [lowTable.B16], signs.B16; \
	VTBL V2.B16, [highTable.B16], V2.B16; \
	VADD V2.B16, signs.B16, signs.B16; \
	VADD signs.H8, V0.H8, V0.H8; \
	VUSRA $8, signs.H8, V1.H8

// CONVERT_SUMS turns the sums of 8 slots into their caps. V20 to V23 hold the terms of the task.
#define CONVERT_SUMS(sumsRegister, sums, signWeights, centroidWeights, slots) \
	MUL_8H(30, sums, sums); \
	VADD V21.H8, sumsRegister.H8, sumsRegister.H8; \
	SQRDMULH_8H(signWeights, sums, sums); \
	SQRDMULH_8H(centroidWeights, 20, 2); \
	VADD V2.H8, sumsRegister.H8, sumsRegister.H8; \
	SMIN_8H(22, sums, sums); \
	CMGT_8H(23, slots, 2); \
	VBIT V2.B16, V27.B16, sumsRegister.B16

// func scanEntriesARM64(tasks *byte, count int, tables *byte, width int, sumGain int16, caps *int16)
TEXT ·scanEntriesARM64(SB), NOSPLIT, $0-48
	MOVD tasks+0(FP), R0
	MOVD count+8(FP), R1
	MOVD caps+40(FP), R4
	VMOVI $15, V31.B16
	MOVH sumGain+32(FP), R5
	VDUP R5, V30.H8

	// V28 and V29 have the numbers 1 to 16, and V27 the lowest int16.
	VMOVQ $0x0004000300020001, $0x0008000700060005, V28
	VMOVQ $0x000c000b000a0009, $0x0010000f000e000d, V29
	MOVD $0x8000, R5
	VDUP R5, V27.H8

block:
	// R6 is the block that is scanLookaheadTasks further.
	MOVD 64(R0), R6
	MOVD.P 8(R0), R5
	PRFM (R6), PLDL1KEEP
	PRFM 64(R6), PLDL1KEEP
	VLD1 (R5), [V4.H8, V5.H8, V6.H8, V7.H8]
	ADD $128, R5
	MOVD tables+16(FP), R7
	MOVD width+24(FP), R8
	CLEAR(V0); CLEAR(V1)

line:
	PRFM 128(R6), PLDL1KEEP
	ADD $64, R6
	VLD1.P 64(R5), [V8.B16, V9.B16, V10.B16, V11.B16]
	VLD1.P 64(R7), [V16.B16, V17.B16, V18.B16, V19.B16]
	VLD1.P 64(R7), [V20.B16, V21.B16, V22.B16, V23.B16]
	ADD_ENTRIES(V8, V16, V20)
	ADD_ENTRIES(V9, V17, V21)
	ADD_ENTRIES(V10, V18, V22)
	ADD_ENTRIES(V11, V19, V23)
	SUBS $32, R8
	BGT line

	// The even bytes are slots 0 to 7, and the odd ones slots 8 to 15.
	VSHL $8, V1.H8, V2.H8
	VSUB V2.H8, V0.H8, V0.H8
	VLD4R.P 8(R0), [V20.H8, V21.H8, V22.H8, V23.H8]
	CONVERT_SUMS(V0, 0, 4, 6, 28)
	CONVERT_SUMS(V1, 1, 5, 7, 29)
	VST1.P [V0.H8, V1.H8], 32(R4)
	SUBS $1, R1
	BGT block
	RET
