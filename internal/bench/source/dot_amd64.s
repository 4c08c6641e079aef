#include "textflag.h"

// Adds four products to SUM. It rounds the sum of the terms as FillVector does.
#define ADD_PRODUCTS(INDEX, SUM) \
	VMOVUPS     (INDEX*4)(R8)(AX*4), X4; \
	VADDPS      (INDEX*4)(R9)(AX*4), X4, X4; \
	VADDPS      (INDEX*4)(R10)(AX*4), X4, X4; \
	VADDPS      (INDEX*4)(R11)(AX*4), X4, X4; \
	VCVTPS2PD   X4, Y4; \
	VFMADD231PD (INDEX*8)(SI)(AX*8), Y4, SUM

// func sumProductsAVX(other *float64, centroid, first, second, third *float32, count int) float64
TEXT ·sumProductsAVX(SB), NOSPLIT, $0-56
	MOVQ   other+0(FP), SI
	MOVQ   centroid+8(FP), R8
	MOVQ   first+16(FP), R9
	MOVQ   second+24(FP), R10
	MOVQ   third+32(FP), R11
	MOVQ   count+40(FP), CX
	XORQ   AX, AX
	VXORPD Y0, Y0, Y0
	VXORPD Y1, Y1, Y1

loop:
	ADD_PRODUCTS(0, Y0)
	ADD_PRODUCTS(4, Y1)
	ADDQ $8, AX
	CMPQ AX, CX
	JLT  loop

	VADDPD       Y1, Y0, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPD       X1, X0, X0
	VHADDPD      X0, X0, X0
	VZEROUPPER
	MOVSD        X0, ret+48(FP)
	RET
