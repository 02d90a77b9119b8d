package deviation

import (
	"math"
	"slices"
)

const (
	// A fall needs MinExpectedBaskets, and a size of minFall.
	MinExpectedBaskets = 100
	minFall            = 0.2
	// minScore is the lowest threshold, in standard deviations.
	minScore       = 4
	minHistoryDays = 14
	// poissonFactor is the variance of a count minus the mean of its baseline days, over its expectation.
	poissonFactor = 1 + 1.0/baselineWeeks
)

// point is one day of a series. It is unknown if expected is 0.
type point struct{ observed, expected float64 }

// getSquaredFall is twice the square of the relative fall, so that its mean estimates the variance from the falls
// alone: promotions only raise a series.
func (p point) getSquaredFall() float64 {
	fall := max(0, 1-p.observed/p.expected)
	return 2 * fall * fall
}

type series struct {
	labels map[string]string
	points [seriesDays]point
}

// computeScores returns each day's fall in standard deviations of the other days of the history, or 0 if it is too
// small to count. isTested is about the last day.
func (s *series) computeScores() (scores [seriesDays]float64, isTested bool) {
	sum, count := 0.0, 0
	for _, p := range s.points[:historyDays] {
		if p.expected > 0 {
			sum, count = sum+p.getSquaredFall(), count+1
		}
	}
	if count < minHistoryDays {
		return scores, false
	}
	for dayIndex, p := range s.points {
		if p.expected < MinExpectedBaskets || p.observed > (1-minFall)*p.expected {
			continue
		}
		variance := sum / float64(count)
		if dayIndex < historyDays {
			variance = (sum - p.getSquaredFall()) / float64(count-1)
		}
		scores[dayIndex] = (1 - p.observed/p.expected) / math.Sqrt(max(variance, poissonFactor/p.expected))
	}
	return scores, s.points[historyDays].expected >= MinExpectedBaskets
}

// testLevel returns the series whose last day exceeds minScore, and the score that the level's history has exceeded
// once a day. So a noisy chain gets about one false alarm a day from each level, however many series it has.
func testLevel(level []*series) (falls []Fall, testedCount int) {
	var history []float64
	var hasHistory [historyDays]bool
	lastScores := make([]float64, len(level))
	for index, s := range level {
		scores, isTested := s.computeScores()
		for dayIndex, score := range scores[:historyDays] {
			hasHistory[dayIndex] = hasHistory[dayIndex] || s.points[dayIndex].expected > 0
			if score > minScore {
				history = append(history, score)
			}
		}
		if isTested {
			lastScores[index], testedCount = scores[historyDays], testedCount+1
		}
	}
	threshold := float64(minScore)
	dayCount := len(slices.DeleteFunc(hasHistory[:], func(isKnown bool) bool { return !isKnown }))
	if len(history) > dayCount {
		slices.Sort(history)
		threshold = history[len(history)-1-dayCount]
	}
	for index, s := range level {
		if last := s.points[historyDays]; lastScores[index] > threshold {
			falls = append(falls, Fall{s.labels, last.observed, last.expected})
		}
	}
	return falls, testedCount
}
