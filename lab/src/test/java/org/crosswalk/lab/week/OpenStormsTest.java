package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The storms that still have a wrong read. A change of timing can hide one, so look for other seeds before taking it as mended. */
class OpenStormsTest {
    @Test
    @ExpectedToFail("while many links are cut, an exam comes or goes for a while with another exam of its course")
    void noExamFlickersWithItsCourse(@TempDir Path one, @TempDir Path other) throws IOException {
        new StormTest().norDoesItInSmallPieces(13_000_994, one);
        new StormTest().nothingFlickersOrShowsInParts(11_000_332, other);
    }
}
