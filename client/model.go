package client

import "github.com/storesum/storesum/client/model"

// The types of a query and its result. Package [model] documents their fields and methods.
type (
	Query           = model.Query
	Filter          = model.Filter
	Result          = model.Result
	DimensionColumn = model.DimensionColumn
	MeasureColumn   = model.MeasureColumn
	Row             = model.Row
	Coverage        = model.Coverage
	Gap             = model.Gap
	Caveats         = model.Caveats
	StoreDays       = model.StoreDays
	Directory       = model.Directory
	VersionSegment  = model.VersionSegment
	StoreSet        = model.StoreSet
	Timing          = model.Timing
)

// The constants of package [model].
const (
	DimensionRegion          = model.DimensionRegion
	DimensionStore           = model.DimensionStore
	DimensionDepartment      = model.DimensionDepartment
	DimensionCategory        = model.DimensionCategory
	DimensionDay             = model.DimensionDay
	DimensionWeek            = model.DimensionWeek
	DimensionHour            = model.DimensionHour
	DimensionHourOfDay       = model.DimensionHourOfDay
	DimensionUTCHour         = model.DimensionUTCHour
	DimensionMonth           = model.DimensionMonth
	DimensionDayOfWeek       = model.DimensionDayOfWeek
	DimensionFiscalWeek      = model.DimensionFiscalWeek
	DimensionFiscalPeriod    = model.DimensionFiscalPeriod
	DimensionFiscalQuarter   = model.DimensionFiscalQuarter
	DimensionFiscalYear      = model.DimensionFiscalYear
	DimensionStoreGroup      = model.DimensionStoreGroup
	DimensionAttributePrefix = model.DimensionAttributePrefix
	MeasureSalesCents        = model.MeasureSalesCents
	MeasureUnits             = model.MeasureUnits
	MeasureRefundCents       = model.MeasureRefundCents
	MeasureRefundUnits       = model.MeasureRefundUnits
	MeasureFootfall          = model.MeasureFootfall
	Null                     = model.Null
	NullCode                 = model.NullCode
	StatusComplete           = model.StatusComplete
	StatusPartial            = model.StatusPartial
	GapBeforeRecording       = model.GapBeforeRecording
	GapCleared               = model.GapCleared
	GapClearedSilence        = model.GapClearedSilence
	BinaryMediaTypeV2        = model.BinaryMediaTypeV2
	BinaryMediaTypeV4        = model.BinaryMediaTypeV4
	BinaryMediaTypeV3        = model.BinaryMediaTypeV3
	UnverifiedRemedy         = model.UnverifiedRemedy
	DirectoryHeader          = model.DirectoryHeader
)

// The functions of package [model].
var (
	NewDirectory = model.NewDirectory
	AppendResult = model.AppendResult
	DecodeResult = model.DecodeResult
)
