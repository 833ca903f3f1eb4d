package jdk.test.whitebox;

import java.lang.reflect.Executable;

/**
 * The part of HotSpot's diagnostic interface that lets a program say what is compiled, and when. The JVM binds these methods by
 * this class's name, if it is on the boot class path and {@code -XX:+WhiteBoxAPI} is given.
 */
public final class WhiteBox {
    static {
        registerNatives();
    }

    private static native void registerNatives();

    public native void setBooleanVMFlag(String name, boolean value);

    public native void setIntxVMFlag(String name, long value);

    public native boolean enqueueMethodForCompilation0(Executable method, int level, int entryOffset);

    public native boolean isMethodQueuedForCompilation0(Executable method);

    public native int getMethodCompilationLevel0(Executable method, boolean isOfALoop);
}
