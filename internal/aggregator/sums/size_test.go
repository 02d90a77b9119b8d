package sums

import (
	"fmt"
	"math/bits"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/vfs"
)

// TestSizes prints the bytes of each part of the bases that SUMS matches.
func TestSizes(t *testing.T) {
	names, _ := filepath.Glob(os.Getenv("SUMS"))
	type tally struct{ pages, zero, header, bitmaps int; fields [8]int; exact [8]int }
	tallies, storeDays, total := map[string]*tally{}, 0, 0
	for _, name := range names {
		d, err := vfs.Lock(filepath.Dir(name))
		if err != nil { t.Fatal(err) }
		b, err := openBase(d, filepath.Base(name))
		if err != nil { t.Fatal(err) }
		total += len(b.mapping)
		add := func(part string, a *pageArray, first, count int) {
			if tallies[part] == nil { tallies[part] = &tally{} }
			y := tallies[part]
			for index := first; index < first+count; index++ {
				p := page(a.findPage(index)[checksumSize:])
				y.pages++
				if len(p) < pageHeaderSize { y.zero++; continue }
				y.header += pageHeaderSize
				start, octets := pageHeaderSize, int(p[0])
				for m := range 8 {
					code, lanes := p[1+m], uint64(1)<<(8*octets)-1
					if code&sparseFlag != 0 { lanes, start = lanes&binary.LittleEndian.Uint64(p[start:start+8]), start+octets; y.bitmaps += octets }
					width, _ := decodeWidth(code)
					size := (width*bits.OnesCount64(lanes)+7)/8
					y.fields[m] += size; start += size
				}
			}
		}
		rowPages := countPages(b.Columns.GetCount())
		addTable := func(part string, x table) {
			if !x.IsStored { return }
			add(part+" rows", &b.sections[x.RowsSection], int(x.RowsPage), b.StoreCount*rowPages)
			add(part+" sets", b.getMainPages(), int(x.FirstPage), b.countSets()*rowPages)
			add(part+" columns", b.getMainPages(), b.getColumnPage(x, 0), b.Columns.GetCount()*countPages(b.StoreCount))
		}
		addTable("period", b.Total)
		add("series", b.getMainPages(), b.SeriesPage, b.countSets()*b.Columns.GetCount())
		for day := range PeriodDays {
			storeDays += b.DayStores[day].Count()
			addTable("day", b.Tables[day])
			for _, x := range b.BySlot[day] { addTable("slot", x) }
			if h := b.Hours[day]; h.Slots != 0 {
				add("hours sets", &b.sections[hoursSection], int(h.FirstPage), h.getStorePage(b, 0)-int(h.FirstPage))
				add("hours stores", &b.sections[hoursSection], h.getStorePage(b, 0), 3*b.StoreCount)
			}
		}
		d.Close()
	}
	fmt.Println("files", len(names), "bytes a store-day", total/storeDays)
	for part, y := range tallies {
		sum := 8*y.pages + y.header + y.bitmaps
		for m, f := range y.fields { sum += f; y.fields[m] /= storeDays }
		fmt.Printf("%-15s %5d: entries %4d (zero %2d%%) headers %4d bitmaps %4d fields %v\n", part, sum/storeDays, 8*y.pages/storeDays, 100*y.zero/y.pages, y.header/storeDays, y.bitmaps/storeDays, y.fields)
	}
}

// TestExcludedSales prints how many distinct values of FoldedSales the categories of a store-day have.
func TestExcludedSales(t *testing.T) {
	names, _ := filepath.Glob(os.Getenv("SUMS"))
	rowCount, valueCount, distinctCount := 0, 0, 0
	for _, name := range names {
		d, _ := vfs.Lock(filepath.Dir(name))
		b, _ := openBase(d, filepath.Base(name))
		for _, x := range b.Tables {
			for store := 0; store < b.StoreCount && x.IsStored; store++ {
				pages, first := b.locateStoreRow(x, store)
				var v Vector
				v.Reset(1<<FoldedSales, pageLanes*countPages(b.Columns.GetCount()))
				for index := range countPages(b.Columns.GetCount()) {
					page(pages.findPage(first + index)[checksumSize:]).addLanes(&v, 1<<FoldedSales, index*pageLanes, 1)
				}
				distinct := map[int64]bool{}
				for _, product := range b.Columns.Products {
					if value := v.Sums[FoldedSales][product.Own]; value != 0 && !product.IsFolded {
						distinct[value] = true
						valueCount++
					}
				}
				rowCount, distinctCount = rowCount+1, distinctCount+len(distinct)
			}
		}
		d.Close()
	}
	fmt.Println("values a row", valueCount/rowCount, "distinct", distinctCount/rowCount)
}
