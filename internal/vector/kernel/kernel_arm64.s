#include "textflag.h"

// The assembler lacks these instructions. The operands are register numbers, the destination last.
#define SDOT(m, n, d) WORD $(0x4E809400 | (m)<<16 | (n)<<5 | (d))
// SDOT_ELEMENT multiplies every four bytes of n by the four bytes of m at index.
#define SDOT_ELEMENT(m, index, n, d) WORD $(0x4F80E000 | ((index)&1)<<21 | (m)<<16 | ((index)>>1)<<11 | (n)<<5 | (d))
#define SCVTF_4S(n, d) WORD $(0x4E21D800 | (n)<<5 | (d))
#define FCVTNS_4S(n, d) WORD $(0x4E21A800 | (n)<<5 | (d))
#define FMUL_4S(m, n, d) WORD $(0x6E20DC00 | (m)<<16 | (n)<<5 | (d))
#define FADDP_4S(m, n, d) WORD $(0x6E20D400 | (m)<<16 | (n)<<5 | (d))
#define SQXTN_4H(n, d) WORD $(0x0E614800 | (n)<<5 | (d))
#define SQXTN2_8H(n, d) WORD $(0x4E614800 | (n)<<5 | (d))

#define CLEAR_FOUR(a, b, c, d) \
	VEOR a.B16, a.B16, a.B16; \
	VEOR b.B16, b.B16, b.B16; \
	VEOR c.B16, c.B16, c.B16; \
	VEOR d.B16, d.B16, d.B16

// func dotRowARM64(row, upcoming *byte, query *int8, stride int) int32
TEXT ·dotRowARM64(SB), NOSPLIT, $0-36
	MOVD row+0(FP), R0
	MOVD upcoming+8(FP), R1
	MOVD query+16(FP), R2
	MOVD stride+24(FP), R3
	VMOVI $128, V31.B16
	CLEAR_FOUR(V0, V1, V2, V3)

line:
	PRFM (R1), PLDL1KEEP
	ADD $64, R1
	VLD1.P 64(R0), [V4.B16, V5.B16, V6.B16, V7.B16]
	VLD1.P 64(R2), [V16.B16, V17.B16, V18.B16, V19.B16]
	VEOR V31.B16, V4.B16, V4.B16
	VEOR V31.B16, V5.B16, V5.B16
	VEOR V31.B16, V6.B16, V6.B16
	VEOR V31.B16, V7.B16, V7.B16
	SDOT(16, 4, 0)
	SDOT(17, 5, 1)
	SDOT(18, 6, 2)
	SDOT(19, 7, 3)
	SUBS $64, R3
	BGT line

	VADD V1.S4, V0.S4, V0.S4
	VADD V3.S4, V2.S4, V2.S4
	VADD V2.S4, V0.S4, V0.S4
	VADDV V0.S4, V0
	VMOV V0.S[0], R0
	MOVW R0, ret+32(FP)
	RET

// PANEL_STEP adds the products of four dimensions, which are at index of V24, to the four sums from register number first on.
#define PANEL_STEP(index, first) \
	VLD1.P 64(R1), [V16.B16, V17.B16, V18.B16, V19.B16]; \
	SDOT_ELEMENT(24, index, 16, first); \
	SDOT_ELEMENT(24, index, 17, first+1); \
	SDOT_ELEMENT(24, index, 18, first+2); \
	SDOT_ELEMENT(24, index, 19, first+3)

// func dotPanelARM64(row *byte, panel *int8, stride int, sums *[16]int32)
TEXT ·dotPanelARM64(SB), NOSPLIT, $0-32
	MOVD row+0(FP), R0
	MOVD panel+8(FP), R1
	MOVD stride+16(FP), R2
	MOVD sums+24(FP), R3
	VMOVI $128, V31.B16
	CLEAR_FOUR(V0, V1, V2, V3)
	CLEAR_FOUR(V4, V5, V6, V7)

steps:
	VLD1.P 16(R0), [V24.B16]
	VEOR V31.B16, V24.B16, V24.B16
	PANEL_STEP(0, 0)
	PANEL_STEP(1, 4)
	PANEL_STEP(2, 0)
	PANEL_STEP(3, 4)
	SUBS $16, R2
	BGT steps

	VADD V4.S4, V0.S4, V0.S4
	VADD V5.S4, V1.S4, V1.S4
	VADD V6.S4, V2.S4, V2.S4
	VADD V7.S4, V3.S4, V3.S4
	VST1 [V0.S4, V1.S4, V2.S4, V3.S4], (R3)
	RET

// TILE_STEP adds one step of 16 rows, times the eight codes in V24, to the four sums from register number first on.
#define TILE_STEP(first) \
	VLD1.P 64(R0), [V16.B16, V17.B16, V18.B16, V19.B16]; \
	VUSHR $4, V16.B16, V20.B16; \
	VUSHR $4, V17.B16, V21.B16; \
	VUSHR $4, V18.B16, V22.B16; \
	VUSHR $4, V19.B16, V23.B16; \
	VAND V31.B16, V16.B16, V16.B16; \
	VAND V31.B16, V17.B16, V17.B16; \
	VAND V31.B16, V18.B16, V18.B16; \
	VAND V31.B16, V19.B16, V19.B16; \
	SDOT_ELEMENT(24, 0, 16, first); \
	SDOT_ELEMENT(24, 0, 17, first+1); \
	SDOT_ELEMENT(24, 0, 18, first+2); \
	SDOT_ELEMENT(24, 0, 19, first+3); \
	SDOT_ELEMENT(24, 1, 20, first); \
	SDOT_ELEMENT(24, 1, 21, first+1); \
	SDOT_ELEMENT(24, 1, 22, first+2); \
	SDOT_ELEMENT(24, 1, 23, first+3)

#define FOR_EACH_SUM(operation) \
	operation(0); operation(1); operation(2); operation(3); \
	operation(4); operation(5); operation(6); operation(7)

#define APPLY_SCALE(sum) SCVTF_4S(sum, sum); FMUL_4S(16+sum, sum, sum)
#define APPLY_GAIN(sum) FMUL_4S(29, sum, sum); FCVTNS_4S(sum, sum)
#define NARROW_PAIR(low, target) SQXTN_4H(low, target); SQXTN2_8H(low+1, target)

#define LOAD_TERM \
	VLD1.P 64(R5), [V16.S4, V17.S4, V18.S4, V19.S4]; \
	VLD1.P 64(R5), [V20.S4, V21.S4, V22.S4, V23.S4]

#define ADD_TERM(factor) \
	LOAD_TERM; \
	VFMLA factor.S4, V16.S4, V0.S4; \
	VFMLA factor.S4, V17.S4, V1.S4; \
	VFMLA factor.S4, V18.S4, V2.S4; \
	VFMLA factor.S4, V19.S4, V3.S4; \
	VFMLA factor.S4, V20.S4, V4.S4; \
	VFMLA factor.S4, V21.S4, V5.S4; \
	VFMLA factor.S4, V22.S4, V6.S4; \
	VFMLA factor.S4, V23.S4, V7.S4

// The hardware prefetcher follows the tiles, so upcoming is unused.
//
// func scoreTilesARM64(tiles *byte, tileCount, stepCount int, queries *int32, bounds *int16, boundsStride int, upcoming uintptr, prefetchStep int)
TEXT ·scoreTilesARM64(SB), NOSPLIT, $0-64
	MOVD tiles+0(FP), R0
	MOVD tileCount+8(FP), R1
	MOVD stepCount+16(FP), R2
	MOVD queries+24(FP), R3
	MOVD bounds+32(FP), R4
	VMOVI $15, V31.B16

	// V26 to V29 hold Common, Error, Tail and Gain.
	MOVWU (R3), R8
	ADD $4, R3, R5
	VLD4R (R5), [V26.S4, V27.S4, V28.S4, V29.S4]

tile:
	// R5 points at the terms, and R6 at the codes of the query.
	MOVD R0, R5
	ADD $512, R0
	ADD $64, R3, R6
	MOVD R2, R7
	VDUP R8, V0.S4
	VDUP R8, V1.S4
	VDUP R8, V2.S4
	VDUP R8, V3.S4
	VDUP R8, V4.S4
	VDUP R8, V5.S4
	VDUP R8, V6.S4
	VDUP R8, V7.S4

step:
	VLD1.P 8(R6), [V24.B8]
	TILE_STEP(0)
	TILE_STEP(4)
	SUBS $1, R7
	BGT step

	LOAD_TERM
	FOR_EACH_SUM(APPLY_SCALE)
	ADD_TERM(V26)
	ADD_TERM(V27)
	ADD_TERM(V28)
	FOR_EACH_SUM(APPLY_GAIN)
	NARROW_PAIR(0, 16)
	NARROW_PAIR(2, 17)
	NARROW_PAIR(4, 18)
	NARROW_PAIR(6, 19)
	VST1.P [V16.H8, V17.H8, V18.H8, V19.H8], 64(R4)
	SUBS $1, R1
	BGT tile
	RET

#define MULTIPLY_ROW(pointer, low, high) \
	VLD1.P 32(pointer), [V18.S4, V19.S4]; \
	VFMLA V16.S4, V18.S4, low.S4; \
	VFMLA V17.S4, V19.S4, high.S4

// func multiplyVectorARM64(products *float32, rowCount int, matrix *float32, stride int, vector *float32, length int)
TEXT ·multiplyVectorARM64(SB), NOSPLIT, $0-48
	MOVD products+0(FP), R0
	MOVD rowCount+8(FP), R1
	MOVD matrix+16(FP), R2
	MOVD stride+24(FP), R3
	LSL $2, R3

rows:
	MOVD vector+32(FP), R4
	MOVD length+40(FP), R5
	MOVD R2, R6
	ADD R3, R6, R7
	ADD R3, R7, R8
	ADD R3, R8, R9
	ADD R3, R9, R2
	CLEAR_FOUR(V0, V1, V2, V3)
	CLEAR_FOUR(V4, V5, V6, V7)

columns:
	VLD1.P 32(R4), [V16.S4, V17.S4]
	MULTIPLY_ROW(R6, V0, V1)
	MULTIPLY_ROW(R7, V2, V3)
	MULTIPLY_ROW(R8, V4, V5)
	MULTIPLY_ROW(R9, V6, V7)
	SUBS $8, R5
	BGT columns

	FADDP_4S(1, 0, 0)
	FADDP_4S(3, 2, 2)
	FADDP_4S(5, 4, 4)
	FADDP_4S(7, 6, 6)
	FADDP_4S(2, 0, 0)
	FADDP_4S(6, 4, 4)
	FADDP_4S(4, 0, 0)
	VST1.P [V0.S4], 16(R0)
	SUBS $4, R1
	BGT rows
	RET
