package clustertest

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The released commits. Data that any of them wrote must open in the current code. Of their programs, all of
// PreviousCommit but its aggregators run together with current nodes.
const (
	FirstCommit    = "7c8327c8a6e85b71c58f0d5bd2b5133a9018a7a7"
	SecondCommit   = "c96d0c9d96d268c8acbaa81c9221d3a57b3fbb6b"
	ThirdCommit    = "bba488e64404056b15481178f394c4abebd94e40"
	FourthCommit   = "c5e1586f6a88825f78a0991a75d22ec193bab1f5"
	FifthCommit    = "35c90a62d74ce020f2d46118a9193a830f47e05f"
	PreviousCommit = "92780266bf49484e7e1f35f4e648b29aaf158991"
	// InterimCommit lies between ThirdCommit and FourthCommit.
	InterimCommit = "2bed0dd6212a785da2abbb98c3af19dcc651a248"
)

// BuildRelease returns a directory with the storesum of commit, and with the main package in each of
// programDirectories built against that commit. It skips the test if the repository's history is absent.
func BuildRelease(t testing.TB, commit string, programDirectories ...string) (outputDirectory string) {
	t.Helper()
	moduleFile, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	export := exec.CommandContext(t.Context(), "git", "archive", "--format=zip", commit)
	export.Dir = filepath.Dir(string(moduleFile))
	archive, err := export.Output()
	if err != nil {
		t.Skipf("git archive cannot read commit %s: %v", commit, err)
	}
	files, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		t.Fatal(err)
	}
	sourceDirectory, outputDirectory := t.TempDir(), t.TempDir()
	err = os.CopyFS(sourceDirectory, files)
	for _, directory := range programDirectories {
		target := filepath.Join(sourceDirectory, "cmd", filepath.Base(directory))
		err = errors.Join(err, os.CopyFS(target, os.DirFS(directory)))
	}
	if err != nil {
		t.Fatal(err)
	}
	// With -trimpath, the build cache serves every temporary directory.
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-o", outputDirectory, "./cmd/...")
	build.Dir = sourceDirectory
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build commit %s: %v\n%s", commit, err, output)
	}
	return outputDirectory
}
