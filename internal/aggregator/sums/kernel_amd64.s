//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func addFieldsAVX2(sums *int64, fields *byte, octetCount int, layout *octetLayout, flip, constant int64)
TEXT ·addFieldsAVX2(SB), NOSPLIT, $0-48
	MOVQ         sums+0(FP), DI
	MOVQ         fields+8(FP), SI
	MOVQ         octetCount+16(FP), CX
	MOVQ         layout+24(FP), AX
	VPBROADCASTQ flip+32(FP), Y7
	VPBROADCASTQ constant+40(FP), Y8
	VMOVDQU      octetLayout_shuffles(AX), Y2
	VMOVDQU      (octetLayout_shuffles+32)(AX), Y3
	VMOVDQU      octetLayout_shifts(AX), Y4
	VMOVDQU      (octetLayout_shifts+32)(AX), Y5
	VPBROADCASTQ octetLayout_mask(AX), Y6
	MOVQ         (octetLayout_pairOffsets+8)(AX), R8
	MOVQ         (octetLayout_pairOffsets+16)(AX), R9
	MOVQ         (octetLayout_pairOffsets+24)(AX), R10
	MOVQ         octetLayout_width(AX), DX

octet:
	VMOVDQU     (SI), X0
	VINSERTI128 $1, (SI)(R8*1), Y0, Y0
	VMOVDQU     (SI)(R9*1), X1
	VINSERTI128 $1, (SI)(R10*1), Y1, Y1
	VPSHUFB     Y2, Y0, Y0
	VPSHUFB     Y3, Y1, Y1
	VPSRLVQ     Y4, Y0, Y0
	VPSRLVQ     Y5, Y1, Y1
	VPAND       Y6, Y0, Y0
	VPAND       Y6, Y1, Y1
	VPXOR       Y7, Y0, Y0
	VPXOR       Y7, Y1, Y1
	VPADDQ      Y8, Y0, Y0
	VPADDQ      Y8, Y1, Y1
	VPADDQ      (DI), Y0, Y0
	VPADDQ      32(DI), Y1, Y1
	VMOVDQU     Y0, (DI)
	VMOVDQU     Y1, 32(DI)
	ADDQ        DX, SI
	ADDQ        $64, DI
	DECQ        CX
	JNZ         octet
	VZEROUPPER
	RET

// func addColumnChangesAVX2(sums []block.Values, changed Bitmap, entries RowChange, flip int64)
TEXT ·addColumnChangesAVX2(SB), NOSPLIT, $0-80
	MOVQ         sums_base+0(FP), DI
	MOVQ         sums_len+8(FP), R8
	MOVQ         changed_base+24(FP), R9
	MOVQ         entries_base+48(FP), SI
	MOVQ         entries_len+56(FP), CX
	VPBROADCASTQ flip+72(FP), Y7
	JMP          test

entry:
	MOVL      columnChange_key(SI), AX
	MOVL      AX, BX
	SHRL      $1, AX
	CMPQ      AX, R8
	JAE       next
	ANDL      $1, BX
	SHLL      $5, BX
	VMOVQ     BX, X2
	MOVQ      AX, DX
	SHRQ      $6, DX
	MOVQ      (R9)(DX*8), BX
	BTSQ      AX, BX
	MOVQ      BX, (R9)(DX*8)
	SHLQ      $6, AX
	VPMOVSXDQ columnChange_values(SI), Y0
	VPMOVSXDQ (columnChange_values+16)(SI), Y1
	VPSLLQ    X2, Y0, Y0
	VPSLLQ    X2, Y1, Y1
	VPXOR     Y7, Y0, Y0
	VPXOR     Y7, Y1, Y1
	VPSUBQ    Y7, Y0, Y0
	VPSUBQ    Y7, Y1, Y1
	VPADDQ    (DI)(AX*1), Y0, Y0
	VPADDQ    32(DI)(AX*1), Y1, Y1
	VMOVDQU   Y0, (DI)(AX*1)
	VMOVDQU   Y1, 32(DI)(AX*1)

next:
	ADDQ $columnChange__size, SI

test:
	DECQ CX
	JGE  entry
	VZEROUPPER
	RET

// func prefetchLines(data []byte)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

line:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JB         line
	RET
