#include "textflag.h"

// func skipUnescapedBlocksAVX2(text []byte) int
TEXT ·skipUnescapedBlocksAVX2(SB), NOSPLIT, $0-32
	MOVQ         text_base+0(FP), SI
	MOVQ         text_len+8(FP), CX
	SUBQ         $32, CX
	MOVL         $0x5c221f, AX
	VMOVD        AX, X0
	VPBROADCASTB X0, Y1             // the last control character
	VPSRLD       $8, X0, X0
	VPBROADCASTB X0, Y2             // the quote
	VPSRLD       $8, X0, X0
	VPBROADCASTB X0, Y3             // the backslash
	XORQ         AX, AX

loop:
	VMOVDQU   (SI)(AX*1), Y0
	VPMINUB   Y0, Y1, Y4
	VPCMPEQB  Y0, Y4, Y4
	VPCMPEQB  Y0, Y2, Y5
	VPCMPEQB  Y0, Y3, Y6
	VPOR      Y4, Y5, Y4
	VPOR      Y4, Y6, Y4
	VPMOVMSKB Y4, DX
	TESTL     DX, DX
	JNZ       found
	ADDQ      $32, AX
	CMPQ      AX, CX
	JLE       loop
	JMP       done

found:
	BSFL DX, DX
	ADDQ DX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+24(FP)
	RET
