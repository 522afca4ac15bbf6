package dev.tuvalu.model;

final class Tune {
    private Tune() {}

    static float get(String name, float value) {
        return Float.parseFloat(System.getProperty("t." + name, "" + value));
    }
}
